# The privacy bound omitted a forgotten round's uploads

**Finder.** An independent model that tested the fixes of the operator's tools. The coordinator rebooted onto disks from before a round that was in its upload
phase. `status` then bounded epsilon by 0.00, while a meter had spent 5.749.

**Cause.** The coordinator counted forgotten rounds only up to the last one that a shard had sealed. That also missed rounds that ended without a receipt, of which
a shard keeps no trace.

**Fix.** The leader counts every version before the shard's, and the shard's own once its roster has closed, since the coordinator needs nothing more from a shard
to open the uploads. It learns that phase from a second comparison, with an empty checkpoint of the shard's round. Only the proposal changes, so logs replay as before.
Always counting the shard's version was rejected, because every loss in a paused cluster would have listed a round that never opened.

**Test.** `TestForgottenUploadPhaseCountsAsSpent` and `TestSpendingCountsForgottenRoundsThatNoShardHasSealed`.

**Cost.** A forgotten version that only published weather or a lease also counts, and is listed with the outcome `unknown`.
