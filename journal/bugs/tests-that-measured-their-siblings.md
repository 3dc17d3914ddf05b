# Five tests failed now and then without a fault of the product

**Finder.** CI, and an independent tester who repeated them on a loaded machine.

| Test | Cause | Change |
|---|---|---|
| `TestPendingProposalsSurviveTheLeader` | About 28 parallel tests in its process delayed the members' ticks, so a failover took up to 4.3 s under the race detector, against 1.9 s alone. A failure then deadlocked the cleanup of the paused member | It runs alone, and a cleanup resumes the member. The limit of 3 s and the workload are the same |
| `TestProposalWaitsForTheFsyncOfAMajority` | It limits a proposal to 2 s beside the same tests. It was not seen to fail | It runs alone |
| `TestReplaceMemberThatIsDown`, `TestLeaderStopsInsteadOfSendingACorruptedCommand` | A starved member answers `ErrUnavailable`, which its contract permits and its real clients retry | These two retry it until their timeout. The refusal of a retired ID must now be another error, which was not checked before |
| `TestMisbehavingMetersDoNotStarveTheRound` | It allowed 300 connections, although resent uploads are admitted beyond the limit, by design | It allows one further connection per resent request, up to the documented 1/32 |

Making every test retry was rejected, because `TestPendingProposalsSurviveTheLeader` and others show that a proposal needs no retry.
