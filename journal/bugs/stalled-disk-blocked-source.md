# A stalled disk blocked the source of the readings

**Finder.** An independent model that tested the clients. It froze the file system of the state directory.

**How it showed.** The source waited after 95 KB, although the manual promised that it never does. A logger that waits misses readings.

**Cause.** The spooler read on only after a write had failed or succeeded, and its checkpoint was on the same disk.

**Fix.** Writes run beside the reader, which goes on for 4 MiB. The checkpoint is in memory. Beyond 4 MiB the source waits, because dropping rows, as on a full disk, would lose most of a piped backfill on any slow disk.

**Test.** `TestStalledDiskDelaysTheSourceOnlyAfterTheBacklogAndLosesNoRow`.

**Cost.** During a backfill the spooler holds up to 4 MiB instead of 128 KiB, which its crash loses.
