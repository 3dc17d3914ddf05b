# Readings dated 1970 made the spool unreadable

**Found by** an independent tester of the clients.

**How it showed.** After 8 such readings, a right day did not count.

**Cause.** `AddReadings` accepted years that the reader refuses, and the reader refuses a file with many faulty rows.

**Fix.** `AddReadings` refuses years outside 1980 to 2099. Such rows in an earlier release's spool are skipped.

**Test.** `TestReadingsReachTheHistory`.

**Cost.** None.
