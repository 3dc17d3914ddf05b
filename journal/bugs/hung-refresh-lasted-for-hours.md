# A hung refresh froze the forecast for hours

**Finder.** An independent model that tested the clients.

**How it showed.** A `read` of the readings file blocked, on a FIFO that stood in for a stuck mount. The path was a regular file again after 40 s.
After 22 minutes the forecast was still the old one, the log had no line, and `meter status` exited with 0.

**Cause.** The watchdog counted only the worker's running time, 0.5 s in each window. Its 10 minutes took 10 hours at the default interval.

**Failed fix.** A worker was also replaced once a refresh had been pending for 10 minutes, stopped time included. To let a slow gateway finish,
each replacement got four times the running time of its predecessor. An independent model that tested this change blocked the path for 11 to 14 minutes, and then repaired it.
The kill had discarded the only copy of the readings, and the replacement blocked too. The next round charged both meters for an empty update, although the path was
repaired by then. Before the change, both trained on the loaded readings. By calculation, the next replacement was 44 minutes away.

**Decision.** The change was undone, because wasted budget is worse than a frozen forecast. Granting more time only to a worker that
used CPU time was considered and not built: it would still leave up to 10 minutes of empty updates after a repair, and all those during the stall.
Instead, the worker abandons a read that makes no progress in 2 s of running time, reports it, and repeats it at the next refresh. It exits after 16 blocked reads, and its replacement trains on the stored history.

**Test.** `TestBlockedReadIsReportedAndRetried`.

**Cost.** The report takes about two minutes at the default interval.
