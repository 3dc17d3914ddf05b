# A replica's restart ended the wait for its silent meters

**Found by** an independent tester of the sealing rule.

**How it showed.** 2.5% of the roster were away for 16 s, and the shard's replicas restarted after they had counted them as silent. All were charged without a receipt, and none without the restarts.

**Cause.** The coordinator kept a failed replica's count of silent meters only until the new process served.

**Fix.** It keeps that count for the round. [Evidence per meter](../evidence-per-meter.md) has since replaced the count.

**Test.** `TestKilledReplicaIsRememberedByMeter`.

**Cost.** None beyond the wait of the same round without the restart.
