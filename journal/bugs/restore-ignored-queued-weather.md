# A restore was refused after its remedy

**Found by** an independent tester of [the weather check](rebuild-lost-the-weather.md).

**How it showed.** A cluster with a task refused an earlier release's backup, and asked for `operator weather`. Right after that command, it refused the backup with the same message.

**Cause.** The check read the published weather, and the new days were still queued.

**Fix.** The coordinator serves the weather of the next round, as it already did before the first task.

**Cost.** None. The only other reader is `operator measure`, which waits for queued changes unless it continues a measurement.

**Test.** `TestQueuedWeatherOfARunningTaskCanBeRead`.
