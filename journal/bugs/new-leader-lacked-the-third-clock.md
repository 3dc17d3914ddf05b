# One wrong clock blocked the rounds after the leader had failed

**Finder.** It was the cost of [an earlier fix](rounds-open-under-the-slower-of-two-clocks.md). [A review](../review-of-limits.md) found that it has a fix.

**How it showed.** One follower's clock was 2 hours behind, or ahead, and the leader was killed. No round opened, and `status` waited for the clocks to agree.

**Cause.** Only the leader sampled clocks, and only for its own term. Its successor had two clocks, which merely bound the majority's time, although all three had been running a moment before.

**Fix.** Every replica of the coordinator samples the others once a second. A leader already counted the last sample of a replica that failed in its term, and now also counts one from before that term.
On real servers with 420 meters, 3 of 3 rounds were then published with every receipt, against none in 45 s before. That was one run for each direction of the error.

The first draft used every earlier sample. Reading it found two cases in which it must not:

- A suspended machine's monotonic clock stops with its wall clock. Its old sample would then confirm its own error, and rounds would open in the past and halt training. A suspension looks like a jump of the peer's clock, so such a jump discards the other samples.
- A leader that may have lost steps must pass every time that any majority can have reached, also after its sample.

**Cost.** Six small requests a second in a group of three.

**What remains.** If a survivor restarts or has its clock set while the third replica is down, the leader again has two clocks. `TestKnownIssueClockThatPrecedesTheLogBlocksRounds` shows that. These options were only argued:

| Option | Why not |
|---|---|
| Reject a clock that precedes the last version | The log shows that this clock is wrong, but not that the other is right. A version would have a second that only one clock has reached, so a majority without that replica could reuse it after a restore. It also does nothing for a clock that is ahead |
| Count the shards' clocks | In the documented layout, their replicas share the coordinator's three machines |
| Store the samples | They are relative to the monotonic clock, which a reboot resets |
| Pass the samples on to a restarted replica | A restart beside a failed replica is a majority's, so the leader may have lost steps, and could not use them |

**Tests.** `TestNewLeaderKnowsTheClockOfAFailedReplica`, `TestSuspendedReplicaUsesNoEarlierClockSample`, `TestLeaderAdoptsNoSampleBeforeItHasNoticedItsSuspension` and `TestLeaderThatMayHaveForgottenStepsUsesNoEarlierClockSample`.
