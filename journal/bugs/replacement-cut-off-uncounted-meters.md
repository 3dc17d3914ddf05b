# `replace-replica` cut off meters that no replica counted as sleeping

**Found by** a second independent tester of the operator's tools.

**How it showed.** All three machines were replaced under a sampled task, under a window after a rolling restart, or within one round. Every command exited 0, and up to all meters then knew only removed replicas.

**Cause.** The guard took a count of zero for no sleeping meters. Meters outside a sample are never counted, a restart resets the counts, and a meter learns no address during a round.

**Fix.** The guard applies whenever the cluster has a task. A first fix added the sampled task, the window and the coordinator's record to its conditions, and missed the third case.

**Test.** `TestLastKnownReplicaIsKeptWithoutEvidenceOfSleepingMeters`, and `TestLastReplicaThatSleepingMetersKnowIsReplacedOnlyIfItIsDown` with the default round interval.

**Cost.** A group's last running original replica is removed only five hours after its first replacement, by default, or once it is stopped.
