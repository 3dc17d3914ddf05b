# A foreign snapshot inside the group's log was accepted and never caught up

**Found by** an independent model that tested the upgrade with foreign disks, on the real programs.

**Symptom.** A rebuilt coordinator was upgraded with one replica on a disk of 6d543f8 from before the rebuild. That disk had only a snapshot, at an index where the group's log had a higher term.
The replica voted, stored the group's history ID, and stayed at "catching up". It and the leader each used 11 to 31 CPU seconds in 30 s.

**Cause.** That snapshot has no origins, and its end was compared only with the end of the other log. Raft never replaces a committed entry, so the replica rejected the same append without end.

**Fix.** The origins give the term of every entry in a lineage's range. Two lineages now conflict if one ends at an index where the other has a different term, whether higher or lower.

**Tests.** `TestLineageConflictsWithEveryOtherTermAtAnIndex` in `internal/replica/core`, and `TestForeignSnapshotInsideTheLogIsRefused` in `internal/replica/simulation`.

**Cost.** If every member has rebooted, the group waits for an operator, as for [any foreign disk without an ID](foreign-disk-before-the-migration.md). It used to serve without redundancy.

**What remained.** If the group's own snapshots of version 1 are at that very index, no origin has the term. The [state digests](state-digests-before-the-migration.md) now carry that position.
Stopping at the leader's first append was rejected on paper. The replica has the group's ID by then, so each restart would force an election, and it cannot tell whether it or the leader is foreign.
