# An empty last segment hid damage in the one before it

**Found by** an independent model that read the storage code. A unit test confirmed it.

**Symptom.** A machine lost power between the creation of a segment and its first batch, and the previous segment had a damaged
batch with intact ones after it. The replica ran the rejoin rule, but did not report that it had lost state. Had that
happened on a majority, the group would not have recorded the loss.

**Cause.** The search for intact batches after a damaged one read only the last segment.

**Fix.** It reads every segment from the one with the last complete batch on. Damage in an earlier segment leaves a gap in the batch sequence instead.

**Test.** `TestEmptyLastSegmentDoesNotHideDamage` in `internal/replica/wal`.

**Cost.** None.
