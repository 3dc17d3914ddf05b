# A suspended leader trusted its old sample of a failed replica

**Finder.** An independent model that reviewed [the sampling of clocks](new-leader-lacked-the-third-clock.md).

**How it showed.** One replica of the coordinator was down, and the leader's machine was then suspended for 2 hours, which the test emulated by advancing every other clock.
Three rounds opened 2 hours in the past, all 420 meters stayed out, and training halted. `status` blamed slow links, and named the correct clocks as wrong.

**Cause.** The leader ages a sample by its monotonic clock, which had stopped with its wall clock. The failed replica's sample therefore confirmed the leader's error.
The sampling guarded only against a suspension before the term. It also extended the bug to a replica that had failed before the term, for which the leader had waited until then.

**Fix.** The leader discards its samples when a peer's wall clock jumps forward and its uptime does not agree with the leader's monotonic clock either. It then has two clocks, and waits for them to agree.
The wall clock alone cannot decide, because a peer whose clock is set forward looks the same, and the third sample is right in that case.

**Cost.** None. The wait is the known issue `ClockThatPrecedesTheLogBlocksRounds`.

**What remains.** If both survivors are suspended together, no clock shows it. That is two wrong clocks. [A later fix](adopted-clock-sample-outlived-a-correction.md) covers the correction of one of them.

**Test.** `TestSuspendedLeaderDiscardsTheSampleOfAFailedReplica`.
