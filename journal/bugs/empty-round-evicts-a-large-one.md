# A round without receipts evicted the last large round, which looked like a loss of state

**Finder.** An independent tester of storage, by reading. A unit test confirmed it; no cluster of that size was run.

**Cause.** A shard's archive kept only its latest round once it had over 500,000 receipts, even if that round had none. The shard then reported no sealed round, and the coordinator takes that for the loss of the last endorsed one.
The receipts of that round could no longer be recovered or proved either.

**Fix.** The archive keeps the latest round that has a receipt. A log that an earlier release wrote replays to an archive with that further round.

**Test.** `TestRoundWithoutReceiptsDoesNotEvictALargeRound`.
