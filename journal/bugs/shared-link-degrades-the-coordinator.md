# A shard's full link degrades the coordinator's replica beside it

This bug is open. A fix was built, and left out because it made rounds slower.

**Found by** a round of 300,000 meters on three servers of 1,000 Mbit/s. The coordinator's leader was degraded for its link to the meters during the uploads, and the round completed.

**How it shows.** `narrow_links.py --rate-mbit 100 --queue-ms 15 --leader-link 20 450` gives the leader's machine a slower link with a longer queue. The leader is then degraded 4 to 15 s into the uploads.
With 40 Mbit/s everywhere, and queues of 700 against 30 ms, two runs degraded no member.

**Cause.** Key holders fetch a checkpoint up to five times a second, and count as in a transfer while the answer is unacknowledged. Behind the shard's queue, 35 of 57 were, against none at the other replicas.
The queue also delays the members' probes. The coordinator has no large transfers in that phase, so [none of its members is saturated](saturated-member-was-degraded.md).

**What failed.** With [a patch](../../experiments/shard-saturation/shard-saturation.patch), each replica of the coordinator asks the shards twice a second, and is saturated whenever one of their replicas is.
These runs had 3,000 meters on four cores of a busy machine. The leader's link had 20 Mbit/s, and the others 100.

| | Queue of 1,000 ms, unchanged | With the patch | Queue of 450 ms, unchanged | With the patch |
|---|---|---|---|---|
| Runs | 6 | 6 | 2 | 2 |
| The coordinator's leader was degraded during the uploads | 6 | 0 | 2 | 0 |
| It was degraded during the decryption | 0 | 3 | 0 | 1 |
| Runs with an election | 6 | 6 | 2 | 2 |
| Runs that charged meters without a receipt | 0 | 2, with 10 and 14 | 0 | 0 |
| Decryption, s | 1.2 to 2.1 | 1.1 to 9.8 | 1.0; 1.4 | 11.7; 10.7 |

The patch removes the mark, but no election. A leader that stays on the slow link loses its followers by a timeout, or slows the decryption. I did not find out whether it also caused the lost receipts.
Degrading that leader is therefore useful if its link is really slower, and harmful only on equal links, where no local run has shown it.

**Not tried.** The coordinator could ignore only its key holders' transfers during the uploads, and keep the probes' evidence. That needs a reproduction on equal links first.

**Test.** `TestKnownIssueQueueOfAnotherProcessDegradesTheLeader` gives the measured counts to the real members.
