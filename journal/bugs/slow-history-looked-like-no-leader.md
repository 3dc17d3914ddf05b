# A slow link looked like a missing leader

**Found by** an independent model that tested the operator's tools.

**Symptom.** With 240 rounds of history at 256 kbit/s, `status` advised starting replicas. At 100 kbit/s, `operator abandon` took 16 s.

**Cause.** Every report had 256 rounds, from each replica at once, and `status` took any timeout of its 5 s for a missing leader.

**Fix.** The operator's commands request at most one round. `status` finds the leader that way, and then gives the history 2 minutes and its own error. It cannot request only `--history` rounds, because the loss trend and the state `untrained` derive from all.

**Tests.** `TestSlowHistoryIsNotAMissingLeader`.

**Cost.** `status` makes one more request, and can take 2 minutes to fail if the coordinator fails between the two. It still downloads the history from every replica.
