# A meter within 32 MiB

## Problem

With upload proofs, the meter process peaked at 37 MiB, and at 43 to 44 MiB together with its worker (plain `go build`, 32 cores, a program
file that had just been written). At that peak `smaps` showed 20.7 MiB of mapped files, 17 to 19 MiB of anonymous memory in the meter, and
5 to 7 MiB in the worker.

I expected the peak in the proof. The collector's trace put it after the round, when the meter built the header hash's table (5 MiB) for
the next round while its cache still held the last round's statement (3.5 MiB). During the proof, 7 MiB are live: 2.6 of prepared factors
and twiddles, 1.7 of workspace, 0.8 of Reed-Solomon trees, and 0.4 of regular expressions from package initializers.

## Attempts

Meters of every variant ran side by side, in two or three rounds with 300 simulated ones. The roster's limit of 19,200 gives a proof of 108
rows, against 107 for the reference set. Each row adds to the kept rows above it, and the figure is the peak of the summed `Pss` in MiB. Repeats
differ by about 0.5.

| Change | Together | Gain | Verdict |
|---|---|---|---|
| None | 44.3 | | |
| Hash without the table, and cache no round key (measured together) | 38.2 | 6.1 | Kept. One hash takes 66 ms, and building the table took 105 ms in every round |
| `GOMAXPROCS=1` from the start | 36.6 | 1.6 | Kept. CPU time per round fell from 1.2 s to 0.2 s |
| `GOGC=10`, and return the free heap before each computation | 35.1 | 1.5 | Kept with `GOGC=25`, which measures the same. It replaces the soft limit of 15 MiB |
| Unmap the program's pages before each computation | 34.0 | 1.1 | Kept. With the program read from the disk it gains 6.5, from 32.2 to 25.7 |
| One header scheme for all roster sizes, and a smaller host name pattern | 32.7 | 1.3 | Kept. A meter would have held up to four schemes of 1 MiB |
| `GOMEMLIMIT=9MiB` | 32.2 | 0.5 | Dropped. It doubles the CPU time, and a larger model would collect without pause |
| `GOGC=5`, `memprofilerate=0`, or a second collection to empty the pools | 32.4 to 33.1 | 0 | Dropped |
| `MADV_NOHUGEPAGE` or `MADV_RANDOM` on the program | | 0 | Dropped |

Unmapping gained far less than I expected until I looked at `FilePmdMapped`. The kernel caches a file that was just written in folios of
2 MiB, and maps a whole folio at one fault, so 18 of the program's 19 MiB return at once. The same file read from the disk has small folios.
Unmapping frees no memory by itself: the pages stay in the page cache. It shows the working set, which is what a gateway must hold.

`VmHWM` comes from per-CPU counters. On 32 cores it was up to 3 MiB below the largest sampled resident size, which reached 30 MiB without a
role and 34 MiB for a key holder.

## Not built

- Ending the idle worker would save 4 MiB during the proof. It would have to parse the file again in every round, and would lose the last
  readable readings.
- Splitting the program's mapping into small areas would stop the kernel from mapping whole folios. That changes only the accounting.
- A program with only the meter in it is the remaining large step.

## Timing

Every release of memory in the meter happens at a fixed point of the protocol, and its heap does not depend on the readings. The worker
releases its memory before it responds, inside its window. On a gateway that is short of memory, the worker can still evict pages that the
meter needs next, as it could before.
