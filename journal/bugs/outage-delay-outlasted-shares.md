# The delay after a shard's outage outlasted the round

**Finder.** An independent model that tested [a new leader's wait](inherited-backoff-outlasted-shares.md). With a share lifetime of 100 s, a shard was down from 7 s to 84 s, and a round with 299 of 300 receipts was abandoned.
A new leader's wait had the same effect if a shard failed after that wait had begun. A model that tested the core showed the same with the round timeout.

**Cause.** The delay and the upload window count only time in which every shard is available, and the round's deadlines were considered only after the window.

**Fix.** When uploads are first possible in the round's last quarter, the leader reserves half of the remaining time for the decryption. Uploads that have their minimum end when that reserve begins.

**Attempts.** A first fix limited only the delay. Another model showed that the quiet and straggler periods still ran past the deadline.
Ending at three quarters was rejected, because meters would have no time to return after an outage that ends later.

**Test.** `TestDelayAfterAnOutageLeavesTimeForTheDecryption`.

**Cost.** Such a late round may close on meters that are still uploading or backing off.
