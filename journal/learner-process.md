# Running a learner in another language

## Problem

A data scientist's learner is an arbitrary program. The meter's promise about timing rests on its worker being stopped outside
windows of fixed length, and the meter stopped only the worker's own process.

## Options

| Design | Result |
|---|---|
| The meter starts the learner in place of the worker | Rejected without a build. Every learner would have to read the file formats and keep the history, and the process that uses the network would parse its output. |
| One long-lived learner with a request per line | Rejected without a build. It saves the start of the interpreter, but needs sequence numbers, a rule for hung learners, and erasure of old updates in a foreign heap. |
| One process per round, started by the worker | Chosen. The protocol is one JSON document each way, a file can replace the meter in a test, and the exit frees every secret. The start counts against `--training-time`. |

The meter now signals the worker's process group. `timeout 1000 learner`, an obvious thing to write, calls `setpgid`, so the learner would run on while the
meter sends. A cgroup freezer would need delegation, which containers and the systemd unit lack. A seccomp filter of five instructions makes `setpgid` and `setsid` fail instead.

The worker cannot send SIGKILL to its own group, so it kills the learner and sends SIGHUP to the group, which it catches itself. A descendant that ignores
SIGHUP lives on, but only inside windows, until the worker exits.

## What failed

The first version killed the learner as soon as its output ended. `cat` closes its output before it exits, so the report said "signal: killed" instead
of "exit status 1". The worker now waits for the exit in that case only.

The learner does not inherit the meter's standard error. A learner that filled that pipe would block the meter's next log line, at a time that depends on the readings.
