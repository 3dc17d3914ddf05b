# `status` called a group unavailable before its first poll

**Found by** a tester of the operator's tools, once, on a starved machine. Only the test below has repeated it.

**Cause.** A status waited for the first polls only in the first 2 s of the leader's term. A slow start, or a shard that was added later, then showed replicas that were "not polled yet" as an outage.

**Fix.** It also waits while an unavailable group has such a replica.

**Cost.** That status takes up to the 2 s of a poll longer.

**Test.** `TestStatusWaitsForTheFirstPollOfAGroup`.
