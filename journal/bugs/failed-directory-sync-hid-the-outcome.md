# A failed directory sync hid a round's outcome from the log

**Found by** a tester of the core, whose 390 meter processes got `EIO` from 30% of their `fsync` calls for 15 s. All had their receipts afterwards, but 41 never logged `round done`.

**Cause.** The meter logs an outcome when it creates its first record, so that a restart logs nothing twice. The directory's sync follows the rename.
After its failure the next attempt found the file, and took it for that of an earlier process.

**Fix.** The process remembers the round whose record it has tried to write, for the receipt and for the list of outcomes. It costs nothing.
Logging before the write was rejected, because a meter that restarts on a failing disk would then log the round at every start.

**Test.** `TestOutcomeIsLoggedOnceAfterAFailedDirectorySync` in `internal/meter/daemon` fails without the fix for both records.
