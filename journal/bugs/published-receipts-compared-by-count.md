# A published round's receipts were compared by their count

**Finder.** A model that reviewed the handling of losses. A shard that fell back into a published round and regained the same number of receipts was
not detected.

**Cause.** The coordinator kept only a count for each shard.

**Fix.** Every directive now has the digests of the sealed checkpoints of the last published round. A shard compares its own checkpoint in the log
entry that archives the round, marks the round as lost if it differs, and reports that. A comparison at the coordinator was rejected, because the
shard would deny counted uploads until the verdict reached it. The fix costs 32 bytes for each shard in a directive.

**Test.** `TestShardThatFellBackDeniesNoPublishedUpload` and `TestPublishedReceiptsAreComparedByDigest`.
