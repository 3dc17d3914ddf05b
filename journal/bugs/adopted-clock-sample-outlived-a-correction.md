# An earlier clock sample outlived the correction of a clock

**Finder.** The author of [the fix for a suspended leader](suspended-leader-trusted-a-failed-replicas-clock.md) argued it from the code, and an independent model reproduced it. No release has this bug.

**How it showed.** One replica of the coordinator failed before the leader's term. Both survivors were then suspended for 2 hours, which the test emulated by advancing every other clock, and one of their clocks was corrected.
The round opened 2 hours in the past, and all 420 meters stayed out. These are single runs on real servers:

| Corrected clock | Before [the sampling](new-leader-lacked-the-third-clock.md) | With it | With this fix |
|---|---|---|---|
| The leader's | Waits | Opens in the past | Waits |
| The follower's | Waits | Opens in the past | Waits |
| Neither | Opens in the past | Opens in the past | Not run, and no clock shows the error |
| Both | Not run | Not run | Publishes 420 of 420 |

**Cause.** The leader checked the clocks for jumps only when it adopted the failed replica's sample, and never checked its own. The sample had aged by a stopped monotonic clock, so it formed a majority with the uncorrected clock.

**Fix.** The leader adopts the sample anew for each decision, and only if neither its own clock nor a peer's has jumped since. Undoing the sampling would also have restored the wait after one wrong clock and one failure.

**Cost.** If a survivor's clock is set wrongly after such a failure, the leader waits, as it did before the sampling. That is the known issue `ClockThatPrecedesTheLogBlocksRounds`.

**What remains.** Both cases need two wrong clocks, and are argued from the code. A sample from the leader's own term still counts after a correction, as it did before the sampling, because one clock that is set wrongly looks the same and must have no effect.
An earlier sample also counts if no clock jumps, as when the follower's clock was already wrong before both were suspended. Before the sampling, the leader waited in that case.

**Test.** `TestCorrectionOfASurvivorsClockDiscardsTheAdoptedSample`. `TestSuspendedLeaderDiscardsTheSampleOfAFailedReplica` now expects only the survivors' clocks after any jump, if the failure preceded the term.
