# `status` listed a replaced replica

**Found by** an independent model that tested the operator's tools.

**Symptom.** Directly after `replace-replica`, `status` listed the removed replica and omitted the new one, 5 of 6 times.

**Cause.** The coordinator learns a shard's members by polling, and the command did not wait for that.

**Fix.** The command waits until the status omits the removed replica. After 30 s it succeeds anyway, because the replacement is committed.

**Tests.** `TestStatusReflectsACompletedReplacement`.

**Cost.** Under a second, or 30 s if the coordinator is unavailable or cannot reach the shard.
