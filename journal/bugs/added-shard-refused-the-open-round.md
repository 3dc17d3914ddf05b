# Adding a shard refused the open round

**Found by** an independent model that tested storage.

**How it showed.** A shard that had been bootstrapped twice was added during the uploads. The round was refused with 310 receipted updates.

**Cause.** Its old witnesses made it report a loss, and any loss ended the open round.

**Fix.** The loss of a shard that has no part in the open round is dismissed. If the cluster has an earlier loss on record, the coordinator may have forgotten that shard, so the loss is recorded after the round.

**Test.** `TestLossOfAShardThatWasAddedDuringTheRoundLeavesItOpen`.

**Cost.** None.
