# A shard that the coordinator no longer listed held its meters

**Finder.** An independent model that tested the operator's tools. After `add-shard --replace`, or after the coordinator had lost an `add-shard`, 5 of
8 meters waited on the old shard without limit.

**Cause.** A shard held polls however long it had not heard from the coordinator, and the coordinator's loss record did not mention the forgotten
shard.

**Fix.** A replica that the coordinator has not polled for a minute answers waiting polls with 503. It still serves its task, models and receipts,
since the coordinator may only be down. The loss record names each shard that a surviving one lists and the coordinator does not. The cost is that
meters retry with backoff, instead of waiting on a connection, during a long outage of the coordinator.

That alone did not help a restarted meter: the old shard answered its first poll, and only that poll fell back to `--server` after 30 s. Every wait
that begins in the first minute now does, which `TestStartedMeterLeavesAShardWithoutCoordinator` shows. For running meters, see
[replaced-shard-halts-training.md](replaced-shard-halts-training.md).

**Test.** `TestShardWithoutCoordinatorHoldsNoMeter` and `TestOwnLossNamesEachForgottenShard`.
