# Failures that a meter hid from its owner

## Problem

`meter status` exited with status 0 for a meter that was revoked, reached no server, had a full disk or had no
forecast, and `round_failed` stayed until the next round, which may be weeks away. After a `SIGTERM` to the worker,
every later upload was empty and still charged.

## What the tests found

I wrote a test in which four meters lose their worker just before a round. I expected only the two with `SIGTERM`
to fail. All four did:

| Loss | Result | Cause |
|---|---|---|
| `SIGTERM`, pending or delivered | `training_failed` | The signal cancelled the worker's context, and the worker kept running |
| `SIGKILL` | `training_failed`, with the advice to raise `--training-time` | A training waits for the readings, and only a refresh loaded them. A worker that was started for a training waited until its window ended |
| `SIGKILL` after the program's file was removed | No problem at all | The worker could not start, and only the worker wrote reports |

Restoring the default action of `SIGTERM` is not enough. The worker is stopped outside its windows, and a stopped process
receives that signal only when it continues, so it would exit at the start of a training. A call now starts one new worker
when the worker of an earlier call exits. It does not repeat for a worker that it has started itself, so a file that crashes
the parser costs one start per window.

## Where each problem is detected

| Problem | Option taken | Option rejected |
|---|---|---|
| `worker_failed` | The meter writes `health.json` inside the refresh window, without `fsync` | A synced write can outlast the window, and a crash may depend on the readings, so a server could time it. Comparing the ages of two heartbeats needs no such write, but takes over ten minutes |
| `unreachable` | The same file, after 10 s in which every request has failed | The end of the round's ten-minute retry is too late |
| `disk_full` | `meter status` calls `statfs` | A meter with a full disk cannot write that down. `statfs` does not see quotas |
| `revoked` | From the stored task | The server's 403 was followed by the outcome `missed` of the same round, which hid it |
| `round_failed` | Clears when a round ends without an error, or when the meter is current and waits for a round | Clearing at any successful request would hide a refusal that recurs later in each attempt |

The full disk is tested with an injected measurement, not with a full file system.
