# Concurrent tests and CI steps

## Problem

`.ci/run` took 36 to 38 minutes on 32 cores. Its steps ran one after another, and so did the tests of whole clusters, which mostly wait.

## Options

The figures are single runs. Other work shared the machine.

| Change | Result |
|---|---|
| `t.Parallel` in `e2e`, `hostile` and `simulate`, with one build of the program per process | `go test ./...` took 592 s for 6,781 s of CPU time, although one test hung for 482 s. The tests of timing and memory still run alone in their process |
| A semaphore of cores, with 3 per cluster | The tests' own limit is one per core. A cluster that lacks cores loses its committee after 15 s without a request, as three tests did under the race detector on four shared cores |
| The steps in three concurrent jobs | 1,143 s, all of which the race detector's job needed |
| Four concurrent clusters in one process under the race detector | Failed to help. One round alone costs 430 s of CPU time, but `e2e` used over 13,000 s in 16 minutes |
| One process per `e2e` test under the race detector, five at a time, each on 8 threads | 365 s for 5,615 s of CPU time |
| Those processes as a fourth concurrent job | Failed: one committee was replaced for lack of cores. They now follow `go test ./...`, which took 616 s in that run |
| The replica's tests beside the others | Failed once: a failover took 3.5 s against its limit of 3 s. They now run alone, before the jobs |

Compiling the arithmetic without the race detector would remove most of the rest, since the detector takes about 60% of a round's profile. It was not tried, because it would hide
races on buffers that only the arithmetic touches. The steps without timeouts run under `nice`, so that they do not delay the clusters.
