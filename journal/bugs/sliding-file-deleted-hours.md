# A file of the last days deleted stored hours

**Found by** an independent tester of the clients.

**How it showed.** With two sparse registers and an overlap of 42 hours, 10 of 167 stored hours were deleted. A late row in a rotated file deleted its hour too.

**Cause.** The hour of a sparse register's first row is missing in a trimmed file. The merge took that gap for rows that the owner had deleted.

**Fix.** The reader names the first hour after the first row of every channel, and after the first line of a file that ascends. No absence before it removes an hour, and no absence removes an hour that came from an earlier file.

**Test.** `TestSlidingFileOfSparseRegistersLosesNoStoredHour` and `TestLateRowInARotatedFileRemovesNoHour`. `TestCorrectionsReplaceOnlyTheirOwnHours` expected two such deletions, and now expects none.

**Cost.** Rows that the owner deletes in the first hour of a file stay in the history.
