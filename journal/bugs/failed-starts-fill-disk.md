# Each failed start took 4 MiB of disk

**Found by** an independent model that tested the storage, on the real programs.

**Symptom.** With its public port taken, 100 starts of a server took 404 MiB.

**Cause.** Each start created a segment and preallocated 4 MiB, which only a later compaction freed.

**Fix.** A start replaces the last segment if that has no entries, and removes its own if it cannot write to it. Preallocation is limited to what the process has written.
Binding the ports first would have covered only this one cause of a failed start.

**Test.** `TestStartsWithoutEntriesAddNoFiles`, `TestStartOnAFullDiskAddsNoFile` and `TestPreallocationIsProportionalToTheWrites` in `internal/replica/wal`.

**Cost.** About ten more `fallocate` calls after a start.
