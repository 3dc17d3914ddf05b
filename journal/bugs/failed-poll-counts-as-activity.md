# An intermittently silent follower looked like activity of meters

**Finder.** An independent model that tested the core paused or cut off one follower for 3 s of every 10 s. With a shard's follower, the uploads stayed open at 392 of 400
receipts for the whole fault of 642 s. With a follower of the coordinator, a committee that had vanished was not replaced for the whole fault of 154 s. A follower that stayed down caused neither stall.

**Cause.** The leader summed `StartedUploadCount` and `MemberRequestCount` over the latest polls, and a failed poll counted as 0. The sums rose again at the next
successful poll, which the planner took for new uploads or new requests of key holders. The timer that asks all members to deal used the second sum too.

**Fix.** The leader accumulates each replica's increases, and a failed poll changes nothing. Keeping the largest count, as for bundle requests, was rejected: it would hide the
uploads at a restarted replica. The false arrivals had also given the meters that waited on a silent replica time to appear after its return, so removing them alone would have closed the
uploads at that replica's first status. The uploads now stay open after its return for as long as it was unreachable, up to 4 s, within which such a meter has retransmitted or left.

The other sums do not have the mistake. Bundle requests, waiting and sleeping meters and dealers' open requests are compared with their maximum. Roster and receipt counts come from the furthest replica,
and the rest are compared with thresholds.

**Cost.** The wait of up to 4 s is new where the closing period is shorter. A replica that keeps failing again within that wait still holds the uploads open, as any continuous failover does:
`TestKnownIssueReplicaThatIsSilentHalfOfTheTimeHoldsTheUploadOpen`. Closing then would drop charged meters.

**Test.** In `TestIntermittentReplicaDoesNotHoldTheUploadOpen` and `TestIntermittentReplicaDoesNotKeepASilentCommittee`, the phase never ended without the fix.
`TestUploadWaitsForTheMetersOfAReturnedReplica` checks that the uploads do not close early after a silence or a restart.
