# A superseded learner blamed an election

**Found by** an independent model that tested the storage and saw it once. The simulation reproduced it.

**Symptom.** A learner that had been superseded kept reporting that its group had no leader.

**Cause.** A removed member learns of its removal from the answer to its pre-vote, and a learner sends none.

**Fix.** A learner without a leader queries the members.

**Test.** `TestSupersededLearnerSaysSo` in `internal/replica/simulation`.

**Cost.** None.
