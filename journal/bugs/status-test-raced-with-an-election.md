# A test of `status` raced with an election

**Found by** a CI run beside other load.

**How it showed.** `TestStatusDiagnosesMissingLeader` stopped two replicas, and waited until the third reported no leader. `status` then showed that replica as a serving follower.

**Cause.** It is inferred from that output. The test stopped the leader first, so the second replica could win an election before its own stop. The third had no leader while it stored its vote,
and then processed the winner's queued message. It rightly followed that leader for one election timeout.

**Fix.** The test stops the leader last, so no successor can win. Its assertions are unchanged.
