# A loss record called a refused round published

**Finder.** A model that reviewed [the comparison of endorsed rounds](refused-round-false-omission.md).

**Cause.** Shards must keep the receipts of every endorsed round, whatever its outcome, but the record of their loss still said "that were published".

**Fix.** The record, the manual and the comments say "endorsed". It costs nothing.

**Test.** The case "the shard forgets the seal after the publication" of `TestPublishedRoundHasEveryReceipt` has the text, and
`TestShardMustKeepTheReceiptsOfAnEndorsedRoundWithoutAResult` checks it for refused and abandoned rounds.
