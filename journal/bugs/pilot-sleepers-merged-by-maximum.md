# The task after a pilot waited for too few sleeping meters

**Finder.** An independent model that tested the fixes of the operator's tools, by reading. A unit test confirmed it: with 500 meters in the pilot and 500 outside it, a restarted shard and 500 meters back,
none counted as sleeping, so the round did not wait for the other half.

**Cause.** The two stored counts cover different meters, but a new task kept the larger one.

**Fix.** It keeps their sum.

**Cost.** A log with such a task replays to the larger count, which only delays the round that follows it. A meter that sleeps through two pilots' tasks can count twice, with the same effect.

**Test.** `TestTaskAfterAPilotWaitsForBothSetsOfSleepingMeters`.
