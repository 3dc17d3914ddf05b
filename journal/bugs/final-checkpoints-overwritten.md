# A second round without a result erased the first one's last checkpoints

**Finder.** An independent model that tested the fixes of lost data, by reading the code. A test of the coordinator's state has reproduced it. It was not shown on real servers.

**Cause.** A shard signs the last receipts of an abandoned round when [a directive brings that round's checkpoints](abandoned-round-overcounts-receipts.md). Every round's end
replaced them. Only `shard-0` must store a directive before the next round opens, so another shard could miss them, and `status` would count receipts that no meter gets.

**Fix.** A round without receipts leaves checkpoints with receipts in place. A round with receipts has needed every shard's roster, so every shard has had the earlier ones.
Making each round wait for all shards' directives was rejected, because it adds a wait to rounds that have nothing to deliver.

**Test.** `TestRoundWithoutReceiptsKeepsTheLastCheckpointsOfItsPredecessor`.

**Cost.** Directives keep one bit per meter of that roster until another round has receipts.
