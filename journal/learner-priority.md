# A learner's priority

## Problem

The meter must be scheduled to stop a late learner, within a margin of 0.1 s. On one core it competes with every runnable thread of that learner, and a server saw
[the delay](bugs/late-learner-delayed-the-window.md). A lower priority removes the delay. But a learner that other programs starve is late in every round, and its meter
is charged for zeros.

## Options

The table has the CPU seconds that a learner with one busy process got in a window of 3 s, on one core of a shared virtual machine, in three runs each.

| Priority of the learner | Idle core | Beside one busy program | Verdict |
|---|---|---|---|
| The meter's | 2.97 to 2.98 | 1.48 to 1.49 | Shows in the timing |
| `SCHED_IDLE` | 2.97 to 2.98 | 0.011 to 0.014 | Starves. The finders had suggested it for the whole worker, which would also starve the built-in learner and the forecast |
| Nice 19 | 2.98 | 0.046 to 0.049 | Starves |
| The meter's, and nice 19 in the last second | 2.97 | 1.00 | Chosen |

These were rejected on reasoning:

- A higher priority for the meter, or a cgroup with a freezer, needs privileges that an embedded meter does not have.
- No timer of the kernel sends a signal to a process group.
- Lowering the priority only when many threads are runnable misses a pool that wakes just before the deadline.
- `SCHED_IDLE` in the last second takes one call per thread, which races with forks. One `setpriority` covers the whole group.

## Decision

The call that lowers the priority can be late too, but it is inside the window, where no server sees it. One second covers the largest delay that was measured, which was 0.8 s.
A window under 2 s uses its second half. The meter repeats the call every 20 ms, for a learner that starts late. The worker keeps the meter's priority, because it computes
on one thread.

| Late learner | Delay of the next request before | After |
|---|---|---|
| 64 processes, 40 pairs of rounds with a window of 1 s | A median of 33 to 45 ms | A median of 1103.2 ms against 1103.1 ms in time |
| 256 processes, 3 rounds with a window of 3 s | 357 to 682 ms | 3.0 to 3.9 ms, against 2.8 to 7.7 ms in time |

## What remains

- On a busy gateway, a learner loses its last second. `meter status` then advises a longer `--training-time`.
- 68 threads at nice 19 weigh as much as one ordinary thread. Delays began at 16 to 32 ordinary ones, so over a thousand runnable threads per core could show again.
