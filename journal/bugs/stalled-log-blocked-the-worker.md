# A stalled log blocked the worker while the meter went on

**Finder.** An independent tester of the [fix for a stalled log](stalled-log-showed-the-learners-output.md). With a full pipe as standard error, a meter was charged in two rounds and wrote no forecast.

**Cause.** Only the meter's own lines were queued. The worker blocked at its first line, and loaded no further readings.

**Fix.** The worker and the spooler queue their lines too, after waiting for at most 50 ms.

**Test.** `TestForecastIsWrittenWhileTheLogIsStalled`, which fails without either queue.
