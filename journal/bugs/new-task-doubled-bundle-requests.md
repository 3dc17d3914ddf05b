# A new task delayed its first check-in by 30 s

**Finder.** An independent model that tested the rounds. Check-in took 28 to 30 s in each first round after a task was queued during a round.

**Cause.** The task is published just after the round's result. Meters that had seen the result's announcement got the new task's bundle, could not
verify it, and fetched it again. Both requests counted, so half of the fleet seemed to be missing. This cause was found by reading the code, and shown
on one server.

**Fix.** A request that names a round of an earlier task does not count. It costs nothing.

**Test.** `TestMeterThatFetchesTheBundleAcrossTasksCountsOnce`.
