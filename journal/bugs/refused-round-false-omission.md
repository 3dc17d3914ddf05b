# False omission after a refused round

**Found by** an independent model that tested the core.

**Symptom.** The count gate refused an endorsed round, and the shard then rebooted onto disks from before it. `receipt verify`, which had
succeeded, reported that the round had omitted the update. The status showed no loss.

**Cause.** The coordinator serves the evidence of every endorsed round, but compared the shards' receipts only with those of the last published one.

**Fix.** It keeps the counts and digests of every round that ends in the decrypt phase. The shard then marks the round as lost, and the
coordinator records the loss. Logs of earlier releases replay as before.

**Test.** `TestShardMustKeepTheReceiptsOfAnEndorsedRoundWithoutAResult`.

**Cost.** No format changes. Such a loss now also refuses a round that is open when it is found.
