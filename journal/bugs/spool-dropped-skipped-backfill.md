# The spool dropped a backfill that the worker had skipped

**Found by** an independent tester of the clients.

**How it showed.** A year at one minute, or a repeated year at five, left 79 days.

**Cause.** The reader shortened the history to limit its memory, and the worker still recorded the whole file as merged.

**Fix.** The table is read in constant memory. A stream is read in overlapping windows of at most 120,000 rows or two segments, in which the reader drops no row. A segment can be removed only after a window with it has been saved.

**Test.** `TestEveryAddedIntervalOfAYearCanBeCorrectedOrAddedLate` and `TestLongStreamReachesTheHistoryBeforeItLeavesTheSpool`.

**Cost.** A backlog reads the segments at the ends of its windows twice.
