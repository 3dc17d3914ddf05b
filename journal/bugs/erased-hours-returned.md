# Erased hours were written to disk again

**Found by** an independent tester of the clients.

**How it showed.** An erasure between two windows of one load exited 0, and all 1,441 hours were then back in `history`.

**Cause.** The worker read the record of erasures before the load and saved after it. It can be stopped between any check and its write, so it cannot hold a lock.

**Fix.** The worker creates its temporary file, then checks the record, then writes and renames. The erasure writes the record, then removes the temporary files, then the file. So the check fails, or the rename does, or the file is removed. That covers the history, the tail, the forecast and the report. `AddReadings` no longer stores readings from before an erasure, and the spooler drops the rows that waited in its memory.

**Test.** `TestErasureOutlastsTheReadingsFileAndARunningWorker`, `TestRemovalOutlastsAWriterThatHasPassedItsCheck`, `TestReadingsFromBeforeAnErasureAreNotStoredAgain` and `TestSourceDoesNotWaitForAFullDisk`.

**Cost.** One read of a small file per write.
