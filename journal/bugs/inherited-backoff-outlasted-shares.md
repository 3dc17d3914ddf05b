# A new leader's wait outlasted the key shares

**Finder.** An independent model that tested [that wait](new-leader-ignored-backoff.md). The coordinator returned 42 s before the end of a share lifetime of five minutes, and a round with 296 receipts was abandoned.

**Cause.** The wait ignored the round's deadlines.

**Fix.** It ends at three quarters of the round timeout or of the share lifetime. A first version applied that limit at the election, and another model showed that a shard which returns later defeated it.
It now applies when the wait begins.

**Test.** `TestInheritedBackoffLeavesTimeForTheDecryption` and `TestInheritedBackoffIsLimitedWhenTheShardReturns`.

**Cost.** Such a late round may close on meters that are still backing off.
