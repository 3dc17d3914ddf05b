# Review of the sealing and check-in rules

An independent tester ran the real servers with 600 to 1,400 meters on four busy cores, and dropped packets without resets. Each case ran once, unless it showed a bug.
Two checkers compared the clients' requests with the results. No receipt was lost, no total was wrong, and no version fell.

| Case | Rounds | Result |
|---|---|---|
| Check-in with half of the meters paused for 5 to 27 s or running 2% of the time, or 40% cut off for 38 s | 5 | Every roster was complete |
| Check-in of a fleet that has shrunk by 25%, with closed connections | 2 | 21 s, and 3 s in the next round |
| The same by 15%, silently | 3 | 21 s each, because a dead connection counts for two minutes |
| Two shards: absences with elections and restarts, cut public links, a power cut, and paused meters | 9 | No charge without a receipt |
| Five replicas: two machines off or frozen, an election during an absence, and a power cut | 5 | Likewise |
| A sampled task on two shards: absences, elections, a dead machine and a power cut | 4 | Likewise |
| Meters of 39375743: short absences, a dead machine, a power cut and a cut public link | 5 | Likewise |
| 2.5% away for 3 s, after restarts before the uploads | 2 | [1% and 2.5% lost; fixed](bugs/reconnected-meters-were-not-counted.md) |
| 2.5% away for 16 s, with restarts once they are silent | 1 | [2.5% lost; fixed](bugs/restart-forgot-silent-meters.md) |
| The same, with restarts while they are pending | 3 | 0.8 to 2.5% lost; [fixed](bugs/killed-replica-had-no-identities.md) |
| 25% away for 100 s, from the middle of the uploads | 2 | [10% and 11% lost; fixed](bugs/late-absence-halved-the-quiet-period.md) |

## A long absence that starts late

The quiet period followed from the meters without an upload, so it halved if half of the absent ones had their receipts. Those meters are evidence too: their polls' answers stay unacknowledged.
They now count as missing, by the lowest fraction among a shard's replicas, because one replica's dead link would otherwise hold the uploads for two minutes. These are single runs with 600 meters and dropped packets.

| Attempt | Lost if 25% are away for 100 s from half of the receipts | From 85% |
|---|---|---|
| Count them on the connection of their check-in | 61. Only verifiers keep that connection, 59 of 532 meters | 13 |
| Also count a connection that presents the round's receipt | 0 | 0 |

A receipt is verified only once its connection is unreachable, so unsigned requests add nothing and a healthy round checks no signature. With the public links of two replicas cut, the uploads took 13 s, as before.

Using the current count alone failed in virtual time: the meters with receipts answered at the end of the absence, and the seal came before any other had redialed. A lower count therefore takes effect after `MaxRetryGap`.

The evidence needs a poll to end, which takes a third of the meter's wait so far, from 3 to 30 s. After uploads of over 40 s, part of it can come later than the floor of 20 s. The simulator's partitions
drop no packets, so they do not produce it.

The second round of `silent_outage.toml` failed on a busy machine with and without this change: all uploads were committed before its partition, which left no eligible meter. An earlier fault often preceded the minimum of uploads,
which holds the phase anyway. A fifth of its meters now compute 300 times slower instead; at 60 times, one of two runs still failed.

## What is left

[Evidence per meter](evidence-per-meter.md) has since covered the pending meters of a killed replica, and counts the 20 s of a silent dropout from its own last byte.
