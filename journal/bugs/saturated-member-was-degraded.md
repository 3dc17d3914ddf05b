# A saturated member was degraded for a whole round

**Found by** the first run of the reference round on three servers of 300 Mbit/s with [the link's windows](../link-congestion.md).

**How it showed.** The shard's leader was degraded after 10 s of check-in, and stayed so. The uploads then ran on two links of three, both full, and the round took 126 s.

**Cause.** That machine also led the coordinator, whose deals overflowed its outbound queue at 3,000 retransmissions a second. The other members took the meters' retransmissions for a bad link.
That sample is frozen when the uploads open, so it renewed the suspicion until the round ended. Nothing asked whether the others had room for the member's meters.

**Fix.** The server tells its replica when meters wait for the link. A saturated member finds no peer's link slow, drops its suspicions of links to the meters, and reports no loss from that sample.
It also keeps serving while its log trails, and does not enlarge its probes.

The coordinator's process cannot see the shard's window, and four of five runs at 40 Mbit/s still degraded one of its members. A link is now a reference only after 10 s without an overdue probe,
and a member that has lagged does not compare its idle clients with the busy ones of another. With the first fix, the round at 300 Mbit/s took 85.5 s without a degraded member.

**Cost.** A member whose link is really bad is degraded up to 10 s after the others have room again. Until then they could not have served its meters anyway.

**Tests.** `TestLossInAMembersOwnQueueIsNoEvidence`, `TestSaturatedMembersFindNoLinkSlow`, `TestMemberWithAWorseClientLinkReturnsWhenTheOthersAreSaturated`, `TestSaturatedFollowerServesWhileItsLogTrails`,
`TestLinksThatStallInTurnAreNoReference` and `TestSampleOfAMemberThatHasLaggedIsNoReference`.
