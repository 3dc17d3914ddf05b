# A leader without its snapshot file blocked a follower

**Found by** an independent model that tested the storage, on the real programs.

**Symptom.** After the running leader's snapshot file was removed, a follower that needed it never caught up, and nothing was logged.

**Cause.** Every missing file counted as released by a compaction, so the leader dropped the message and tried again. Segments had the same mistake.

**Fix.** A file counts as released only if the log has released it. Otherwise the replica stops, another one leads, and the next start repairs the disk.

**Test.** `TestMissingFileIsNotTakenForReleased` in `internal/replica/wal`.

**Cost.** None.
