# Bug fixes took the meter past 32 MiB

**Finder.** `TestMeterStaysWithinMemoryLimit`, in a full CI run: 32.7 MiB for the meter and its worker together, with a program file that had just been written.

**Cause.** New code added 0.7 MiB of anonymous memory, and moved functions into other folios of 2 MiB. `pagemap` showed that three folios survived the eviction at the start:
those with the runtime, with `x/sys/unix`, and with the evicting function itself, because they are mapped while it runs. The test then passed or failed by half a MiB.

**Fix.** Both changes leave the limit as it was.

| Change | Figure | Before | After |
|---|---|---|---|
| `MADV_COLD` on one page of each folio, which makes the kernel split it | Both processes, with a new file | 31.0 to 31.9 MiB in 3 runs | 27.7 to 28.8 in 6 |
| The readers' larger regular expressions compile at their first use | The peak of the start, on 32 cores, in 25 runs | 30.5 to 31.5 MiB | 29.6 to 30.8 |

39375743 started with 30.3 to 30.9 MiB. That peak precedes the eviction, and grows with the file `blindcohort`.

**The second failure.** A later CI run, at a load average of about 300, measured 32.02 MiB for that peak. The readers' remaining patterns still allocated 0.6 MB at the start, and those of units, tariffs and headers now compile at their first use too.
In two alternating series of 50 starts, the median peak fell from 30.7 and 30.6 MiB to 29.6 and 29.7, and the largest from 31.4 to 30.5.

**Test.** `TestMeterStaysWithinMemoryLimit`, unchanged.
