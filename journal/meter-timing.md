# Keeping work on the readings out of a meter's timing

## Problem

The meter computed its forecast in a goroutine beside its requests, and every new bundle started one. A server can publish any
number of bundles without asking for an upload, so it could time that work at no cost in privacy budget. An audit on one core
measured the length of a home's history this way. With models built to defeat branch prediction in one slot, it told solar homes
from standard ones in 6 of 8 tries.

Reading the code showed more faults of the same kind. A key holder polled the coordinator while its meter trained. A late learner
kept running beside the upload. The readings were parsed before the first request. Quantization used floating point after the
server had chosen when to deliver the round key.

## Options

Only the last one was built. The others were rejected on reasoning.

| Option | Why not |
|---|---|
| Make all the work constant-time | A parser's time follows the size of its file. Padding fine-tuning to a full year does not fix denormals or the garbage collector |
| Run it at a low priority | On one core a request still waits for a time slice, and for the collector, which both share |
| Fixed windows in one process, with a cancellation check in every loop | One stretch without a check overruns the window, and then both waiting and going on leak. Suspended work keeps a heap whose size depends on the data, and that size sets when later collections run, beside the requests. A fatal error in the parser ends the meter, which a server sees |
| A worker process, stopped by `SIGSTOP` outside fixed windows | Chosen. The kernel stops it at any instruction, its heap and its crashes are its own, and unfinished work resumes without any code for that. It costs 4.3 MiB |

## Decisions

- **A window needs silence, not only the absence of sends.** A goroutine that waits for a response wakes when the server answers,
  and may close the connection at a time that depends on the worker. So a window starts only between two polls, while no other
  part of the meter runs. Cancelling the poll would give the meter's clock sole control of the start, but costs a TLS handshake
  per window. As it is, a server can delay a window by holding a poll, but cannot add one or see into it.
- **Training follows the check-in, and the key holder starts after it.** Training before the check-in would use up 3 s of a
  phase that may last only 10 s. After it, the time overlaps with the stall timeout that closes the phase.
- **A key holder has no refresh windows,** because it has up to three goroutines. A watchdog ends a round after two hours without
  a window, so a server cannot freeze the forecast.
- **A learner that ignores its context does not delay the meter.** Waiting would give the server its running time exactly. The
  library reports it and never starts a second one. The meter command's learner is the worker, which has no choice.
- **Quantization is split.** The clip norm depends on the roster size, which is unknown during training, so my first plan of
  moving all of it into the window failed. Clipping and rotation run in the window and end in 28-bit fixed point. Scaling and
  rounding are integer operations without branches. Together they take 0.15 ms instead of 0.13 ms.
- **Denormals are not flushed.** Go cannot set that mode portably, and all floating-point work on private values is now inside
  a window. Hostile models can thus make training late, which gives an upload of zeros on schedule.
- **The portable kernels compare bits as integers.** The compiled code for ARMv7, ARM64 and amd64 has no floating-point comparison
  left. They skip no zeros. Training takes 8.7 to 9.9 ms for a standard, a solar, an empty and a gappy home on a loaded machine, and took 9 ms before.
- **The worker's response has a fixed size,** and the meter allocates its buffers before it asks. The meter's own status file holds
  only what a server knows already; everything else is written by the worker.

## Measurement

A mock server answered every poll at once with a new bundle for 20 s. The meter ran on one core with the portable kernels and
`--refresh-interval 1s`, on a machine under other load. Each row is one run. The gaps are between consecutive requests, without
those that contain a window.

| Version | Days of readings | Median gap | Mean gap | Median gap with a window |
|---|---|---|---|---|
| Goroutine | 2 | 2.9 ms | 3.8 ms | |
| Goroutine | 92 | 18.1 ms | 21.2 ms | |
| Goroutine | 400 | 18.4 ms | 21.2 ms | |
| Worker | 2 | 2.7 ms | 3.0 ms | 605.3 ms |
| Worker | 92 | 2.7 ms | 3.0 ms | 605.2 ms |
| Worker | 400 | 2.8 ms | 3.2 ms | 605.5 ms |

The rows ran on different cores, and I did not repeat them, so they cannot exclude a difference of 0.1 ms. The permanent test does
not measure response times. `TestServerNeverOverlapsWorkOnReadings` asks the kernel at every request whether the worker is stopped
and whether it has run since the last one.

Before uploads had a proof, the worker raised the peak of both processes together from 31 or 32 MiB to 34 or 35.5 MiB. Ending an
idle worker before the upload would save its 4.3 MiB at the peak, at the cost of parsing the file again in every round. That is not built.

## The end of a window

I had assumed that sleeping until a fixed time ends at that time. An independent check showed otherwise: Go's timers wait in `epoll_wait`,
for whole milliseconds from the moment at which the sleep starts, which is when the worker responds. Work of 5.2 ms against 5.7 ms moved the
window's end by 0.35 ms in 118 of 120 pairs. A window now spends its last 20 ms in `nanosleep`, and the same test gives 17 of 30 pairs.

The next check found the sibling. Linux may end a wait late by 0.1% of its length, or 0.5% under `nice`, so with a `--training-time` of 60 s
the first sleep overran those 20 ms, by up to 33 ms. It now proceeds in steps of at most a second, which is the fix that the checker had tested. A further check found the same slack in the learner's own timeout: at 25 s under
`nice`, 17 of 20 unfinished learners stopped after the window's end. A ticker now bounds every wait during training to a second.

A review then found a third way to move the end. The expiry of a key share, the witness's timeout and the watchdog cancel the round's context, which ended a window as
soon as the learner had stopped. A server knows those times and can hold a check-in until just before one. It then saw the next request after 1.000 s if the learner had
finished, and after 1.005 s if it had not. A window that has started now always runs to its end, so a shutdown may take that much longer.

## What remains

- The gateway's kernel answers TCP and ICMP during a window, and a busy processor may answer faster than a sleeping one.
- Caches and the processor's frequency have 0.1 s to settle. An `fsync` of the worker that takes longer can overlap one of the meter.
- With `--rounds`, a gateway that needs more than one window for the last forecast exits whole windows later. No request follows.
