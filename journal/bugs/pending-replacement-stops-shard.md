# A pending replacement stopped a shard that had a majority

**Found by** an independent model that tested the storage, on the real programs.

**Symptom.** With one replica dead, `replace-replica` was run before the new one had started. The round stayed in `seal`, and `status` showed an outage with "2 of its 4 replicas serving".

**Cause.** The coordinator tracked the learner as a member, and required three of four answers.

**Fix.** Replicas report their members without the joining one, so every count, the meters' directory and `operator wait` cover only voters. `status` names the pending replacement in the details.

**Test.** `TestPendingReplacementOfADeadReplicaCausesNoOutage` in `internal/tests/e2e`.

**Cost.** The learner has no row in `status` until it has replaced the old member. Its `/readyz` still gives its reason.
