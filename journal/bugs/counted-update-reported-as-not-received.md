# A counted update was reported as not received

**Finder.** An independent model that checked the promises. After a shard lost a majority of its disks, a meter that had missed its receipt reported
`not_received`, although the round was published with its update. The same happened once the round had left the shard's archive of 500,000 receipts.

**Cause.** The meter took 404, which means that the shard does not know, for a denial. A shard also answered 410 in three cases in which it could not
know: in the round into which it had fallen back, to a ciphertext of a lost round, and after an unnoticed reboot onto old disks, when it archived the
incomplete round as if it were whole.

**Fix.** The shard answers 404 in those cases, and the meter stores the new outcome `unknown` in version 4 of its ledger.
[published-receipts-compared-by-count.md](published-receipts-compared-by-count.md) explains how a shard finds an unnoticed loss. Treating every round
that a shard left unsealed as unknown was rejected, because it would also hide the outcome of every abandoned round. The archive keeps its bound,
since it is part of every snapshot. The fix costs one byte in the ledger.

**Test.** `TestMeterReportsNotReceivedOnlyAfterADenial` and `TestLostRoundDeniesNeitherRecordNorCiphertext`. `TestLossEndsUploadsAndMarksTheArchive`
had required the wrong 410, and now requires 404.
