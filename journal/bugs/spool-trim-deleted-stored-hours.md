# A trim of the spool deleted stored hours

**Found by** an independent tester of the clients.

**How it showed.** 150 days were added in random order and counted. After the next `AddReadings`, 3,598 of 3,601 hours were gone. A correction of an old interval deleted its hour.

**Cause.** The writer kept the last MiB of the spool by position. The worker took each hour that had only some of its rows for void.

**Fix.** A full log is folded into a table with the last value of each interval of 400 days. An hour is the sum of the intervals that cover it, and an incomplete hour leaves the history alone. In a stream, only a faulty value removes an hour. See [the design](../spool-as-a-log.md).

**Test.** `TestEveryAddedIntervalOfAYearCanBeCorrectedOrAddedLate`, `TestShuffledStreamLosesNoStoredHour`, `TestAddedReadingsMatchTheModel` and `TestStreamedRowsMatchTheModel`.

**Cost.** The table takes 12 bytes per interval, which is 7 MB at one minute.
