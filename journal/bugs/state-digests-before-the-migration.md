# Replicas without a history ID compare their states

**Problem.** A snapshot of format version 1 names no origin. In the simulation, one from another cluster of the same authority joined a group whose log had the same position, and kept its own state.
With another term at the index of the group's own snapshots, it never caught up.

**Design.** A replica without a history ID adds to its lineage the position of its snapshot and a digest of the state there. Every other such member whose log has that position replays
to it in a temporary state machine, and adds its own digest. Different terms or digests at one index are a conflict of lineages. The rules that act on a conflict did not change.

**Options.**

| Option | Result |
|---|---|
| Compare after the migration's first commit, before the ID is confirmed | Rejected on paper. The foreign member has voted by then, and as the leader it can copy its state to a lagging member |
| Compare only at each member's commit index | Rejected on paper. A disk of version 1 may not have stored its last commit index, so two members at one position would have nothing to compare |
| Treat a member that has only a snapshot as empty | Rejected on paper. It would erase a foreign directory, and every member of an idle group can be in that state |
| Hash the whole encoded state | **Tried, and it would have stopped ordinary upgrades.** A replay sets fields that an old snapshot lacks. For all 16 coordinator samples of the three releases with version 1 disks, the replayed and the restored state differed |
| Hash the fields of snapshot version 1 | Chosen. The digests are equal for every sample of all four releases, which `TestReleasedLogsAndSnapshots` now checks |

**Cost.** Until its group has an ID, a start restores its snapshot once more for each member, and answers no queries meanwhile. Groups with an ID pay 4 bytes per message.

**Limit.** If every member's snapshot is already past the foreign position, nobody can compute that digest. The foreign member then counts as an old disk, and the leader's snapshot replaces its state. A [copy of its directory](upgrade-erased-a-foreign-disk.md) now remains.

**Tests.** `TestForeignSnapshotAtTheSamePositionIsRefused`, `TestForeignSnapshotAtTheSnapshotIndexIsRefused` and the case "same term" of `TestForeignSnapshotInsideTheLogIsRefused` failed without the comparison.
