# A damaged log was taken for a foreign one after the upgrade

**Found by** an independent model that tested the history IDs, on the real programs.

**Symptom.** One flipped bit or one missing segment made an upgraded replica exit at every start. No release had this bug.

**Cause.** The replay kept the entries of format version 1 and lost the history ID. Every such disk counted as foreign.

**Fix.** The migration records the batches that the members' disks have continued, which random incarnation IDs identify. A disk that ends
at or before one takes over the ID and is repaired. Two designs were rejected on paper. A snapshot at the migration would not repair an old copy.
Trusting a disk that knows of its own loss would admit foreign disks, which also fail to match the witness.

**Tests.** `ancestry_test.go` in `internal/replica/simulation` and `internal/replica/wal`, and `TestReleasedGroupGetsAHistory`.

**Cost.** Each message and batch grows by 24 bytes, and in a migrated group by 8 for the ID and 16 for each ancestor. A copy whose writer is in no member's log at the upgrade needs [other evidence](own-old-disk-refused.md).
