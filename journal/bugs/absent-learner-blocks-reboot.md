# A learner that never started blocked its group after a reboot

**Found by** three independent models: one read the code, and two showed it on the real programs.

**Symptom.** After `replace-replica` with a mistyped address, every voter that rebooted waited for the learner. Only a serving group can supersede a learner, so no command helped.

**Cause.** The rejoin rule waited for every member.

**Fix.** A voter skips the learner if no voter's log has its promotion. A committed promotion is on a majority of the voters, so with a minority lost, the learner has then never counted.
Reports name the logged promotion itself: with only the last logged membership version, an uncommitted correction would have blocked the group again.
If a majority has lost state, the group still waits, because the learner may have been promoted and hold the best log. `TestKnownIssueLostMajorityWaitsForAnAbsentLearner` shows that.
No safe rule can end this wait. Suppose that the replacement was completed while one voter was down, the removed member's disk was erased, and one other disk was lost. The three old members
then have the same disks, but only a minority of the current voters has lost state, and the new one has confirmed commands: `TestWaitForALearnerPreservesItsCommands`. The status names the address to start it on.

**Test.** `TestRebootDoesNotWaitForAnAbsentLearner` and `TestRebootWaitsForALearnerThatMayVote` in `internal/replica/simulation`.

**Cost.** Eight bytes per report.
