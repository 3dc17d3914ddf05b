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
| The same, with restarts while they are pending | 3 | 0.8 to 2.5% lost; an [open bug](../docs/known-issues.md#open-bugs) |
| 25% away for 100 s, from the middle of the uploads | 2 | 10% and 11% lost; an [open bug](../docs/known-issues.md#open-bugs) |

## What is left

**A long absence that starts late.** The quiet period follows from the meters without an upload, so it halves if half of the absent ones have their receipts. Those meters are evidence too: their polls' answers stay unacknowledged.
A rule that adds them must take the minimum over a shard's replicas, or one replica's dead link would hold the uploads for two minutes. It was not tried.

**Pending meters of a killed replica.** If they counted as silent for the round, every kill in a round with dropouts would cost 20 s.

**The 20 s after silent dropouts.** They could run from each meter's own timeout instead of from the last upload, until under 0.5% remain. The reference round's charged dropouts are 1.2%, spread over the phase, so that would save about 40% of the phase's length.
No rule can wait less than the absence that it covers plus a redial, which is about 17 s for 12 s. This was not measured.
