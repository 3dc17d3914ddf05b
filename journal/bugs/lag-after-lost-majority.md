# A survivor of a lost majority lagged behind the lost log

**Found by** an independent model that read the code. The simulation reproduced it.

**Symptom.** A follower that had trailed its leader before the loss reported "lagging" afterwards, although it had the whole log.

**Cause.** It waited to apply indexes from the old leader's heartbeats, which the shorter log did not reach.

**Fix.** Each heartbeat lowers the earlier samples to its own applied index.

**Test.** `TestSurvivorOfALossDoesNotLagBehindTheLostLog` in `internal/replica/simulation`.

**Cost.** None.
