# Separated followers stalled the review

**Found by** a tester of the core, who dropped the packets from one follower of the coordinator to the other, and those from its leader to the meters. The group had a leader and
both followers served meters, but no key holder accepted the deals for 200 s, until the repair. Either fault alone cost under 10 s.

**Cause.** The dealers' shares stay in the memory of the replica that has received them, and the others copied them only from there. Each follower thus lacked the other's sets, and
a replica serves a member all 20 shares or none. With one failed link, the members found the leader. No set was replaced, because the leader could reach them all, and the
members' retries kept the committee from counting as silent. The log had carried the shares through the leader.

**Fix.** A follower whose copy fails asks the leader, which answers from its own copy. A replica that serves has a link to the leader, so that path always exists.

| Option | Result |
|---|---|
| Copy through the leader after a failure | Chosen. The same two faults give reviews of 3.4 and 4.8 s with 560 meters. A healthy round sends nothing more |
| Ask every other replica | With five replicas, a dead one would cost four timeouts of 2 s |
| Replace the sets that a follower cannot copy | The new dealers reach the same two followers |

**Cost.** If a set's replica is silent, a follower's refusal takes up to 4 s instead of 2. Before the deals are fixed, the set's replacement ends that wait after about 1 s.

**Test.** `TestSeparatedFollowersCopySharesThroughTheLeader` in `internal/server/coordinator` fails without the fix.
