# Check-in closed as a silent replica returned

**Finder.** An independent model that checked the promises under faults. A shard replica was partitioned for 2.3 s from just before
check-in. The phase closed 0.11 s after the partition had healed, 81 meters that had waited for that replica got 410, and only 0.891 of the
eligible meters had a receipt. None was charged.

**Cause.** The replica's first status ended both the failover delay and the minimum age, and the stall period had passed during the silence.

**Fix.** A replica counts as silent for one more second after it answers. That can add 1 s to a check-in. Extending the failover delay instead
was rejected, because it would also prolong the uploads after every late poll.

**Test.** `TestReplicaCountsAsSilentJustAfterItsReturn`.
