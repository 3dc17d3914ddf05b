# A follower that lagged for a second restarted the review

**Found by** an independent tester of the shares outside the log. No release has this bug.

**How it showed.** With three replicas on 100 Mbit/s and no fault, the shares' traffic made a follower lag for 1.2 s. Its dealers were discarded, others dealt, and the round took 56 s instead of 27.
Dropping the leader's large packets to one follower for 5 s repeated the restart in two of two rounds.

**Cause.** A replica reported no sets while it refused requests, so the leader could not tell a short lag from a loss.

**Fix.** A replica that has a leader and is not degraded reports its sets, and the leader waits 10 s for it to serve again. Both rounds of the same case now have one review.

**Cost.** If the lag lasts and the replica is not degraded, as with one bad link, further members deal 9 s later.

**Test.** `TestLaggingReplicaKeepsItsSetsForLonger`.
