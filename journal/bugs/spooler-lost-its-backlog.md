# A stop or a crash lost the spooler's backlog

**Finder.** An independent model that reviewed [the fix for a stalled disk](stalled-disk-blocked-source.md).

**How it showed.** Seventy days of rows were piped into a meter whose disk was frozen. After a `SIGTERM` of the meter, or a `SIGKILL` of the spooler, 1,670 of 1,680 hours were missing, and no message said so. A backfill of 11 MB still made the source wait.

**Cause.** The backlog was on the spooler's heap, and a stopping meter killed that process.

**Fix.** The backlog is a ring in the checkpoint, which is a file in memory that the meter keeps open. A replacement continues it, and a stopping meter runs one without input. The source never waits. The ring has the 64 MiB of the spool, so it drops, and logs, only a burst that a spool could not hold either.
Rows carry their time of arrival, so the reader no longer opens the record of erasures on that disk. An error in reading that record used to look like an erasure, which emptied the backlog.

**Options.** With finite memory and a stalled disk, a source must wait or lose rows. Dropping at 4 MiB loses a backfill on a slow disk. A larger pipe is limited to 1 MiB. A handler for `SIGTERM` in the spooler does not cover its crash.

**Test.** `TestSourceDoesNotWaitForAStalledDiskAndLosesNoRow`, `TestReplacementStoresTheBacklog` and `TestStoppingMeterStoresTheBacklogOrReportsIt`. The runs above now have all hours.

**Cost.** A backfill of 17 MB took 4.5 MB of memory for a second on a fast disk, and takes up to its size on a stalled one. A stop can take a minute.
