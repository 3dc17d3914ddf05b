# An abandoned round listed receipts that no meter could get

**Finder.** An independent model that tested the core. After `operator abandon` during the uploads, `status` counted more receipts than the meters obtained.

**Cause.** The summary counts the coordinator's last checkpoint. A shard signs those receipts once that checkpoint is sent back, which the end of the round prevented.

**Fix.** After a round without a result, the directive has that round's last checkpoints, and the shard confirms their uploads before it archives the round. Counting only the
checkpoints that were sent back was rejected: it would [count too few](abandoned-round-undercounts-receipts.md) whenever one is in transit.

**Test.** `TestUploadThatAnAbandonedRoundCountsGetsItsReceipt` and `TestDirectiveHasTheLastCheckpointsOfARoundWithoutAResult`.

**Cost.** Until the next round ends, each directive has one more bit per meter of that roster.
