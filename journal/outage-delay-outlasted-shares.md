# The delay after a shard's outage outlasted the key shares

**Finder.** An independent model that tested [a new leader's wait](inherited-backoff-outlasted-shares.md). With a share lifetime of 100 s, a shard was down from 7 s to 84 s, and a round with 299 of 300 receipts was abandoned.
A new leader's wait had the same effect if a shard failed after that wait had begun.

**Cause.** The delay counts only time in which every shard is available, and nothing compared it with the round's deadlines after an outage.

**Fix.** Uploads that have their minimum wait for at most half of the remaining time. Ending the delay at three quarters of the lifetime was considered, but would give meters no time to return after an outage that ends later.

**Test.** `TestDelayAfterAnOutageLeavesTimeForTheDecryption`.

**Cost.** Such a late round may close on meters that are still backing off.
