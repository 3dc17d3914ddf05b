# A stolen meter could repeat transfers with a wrong hash

**Finder.** A model that [reviewed the upload proof](../upload-proof-review.md). Each transfer took a turn in the admission window, and kept the meter active.

**Cause.** The meter has not signed the wrong bytes, so the replica discarded them and let the attempt continue, without a limit. The same held for a proof's bytes.

**Fix.** After three such transfers in a round, the meter no longer counts as active on that replica, so it cannot hold the phase open. A correct meter stops
at the first refusal. Even after three, it is not listed and can still upload.

All such meters also share one admission per second on that replica, which they wait for outside the admission window. They are not listed, because no signature can
attribute the bytes: a stolen meter would send an invalid one.

An attempt to end the proof attempt from the third transfer on limited them to six per replica, but failed
`TestOnlyTheMeterAffectsItsAttempts`: whoever has seen a meter's messages could then use up its attempts.

**Cost.** None for a correct meter.

**Tests.** `TestMeterWithCorruptedTransfersIsInactiveButMayUpload` and `TestTransfersWithAWrongHashAreRateLimited`.
