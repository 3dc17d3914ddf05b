# A new leader decided by its own clock

**Finder.** An independent tester of storage and recovery, who shifted the clocks of single servers.

**How it showed.** With one clock 110 minutes ahead, a leader change closed the uploads at once: the round was refused with 150 receipted updates, and 270 meters were charged without a receipt.
With one clock 5 minutes behind, the wait after an outage of 200 s was skipped, and 56 to 75 of 420 meters lost their upload.

**Cause.** A leader takes its first step before any poll has returned. The majority's time was then the leader's own, and only publications checked whether it was known.

**Fix.** The driver and the planner decide nothing, and start no round clock, until the majority's time is known. The same mistake was in the times of a round's end and of a loss, the record of the
coordinator's own loss, the round interval, and the return times of sleeping meters. All use the majority's time now, and an outage lasts until the latest time that the majority can have.

**Cost.** A new leader waits for one poll. If it cannot tell at once that a majority has run throughout, it waits for the silent replica's timeout of 2 s, as its publications already did.

**Tests.** `TestOutageLastsUntilTheLaterOfTwoClocks`, `TestLeaderDecidesNothingBeforeItKnowsTheMajorityTime`, `TestRoundIntervalFollowsTheMajorityTime`.
