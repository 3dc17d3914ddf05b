# A disk from another history was accepted

**Found by** an independent model that tested the storage, on the real programs.

**Symptoms.**

- A replica that had been replaced before a rebuild booted again, won an election and overwrote the rebuilt group. A published round was gone.
  A member that returned on its disk from before the rebuild did the same.
- A follower on the directory of another deployment acknowledged its own, higher commit index. The leader issued receipts with one copy.
- A disk that returned after a recorded loss served forked models, because the recovered group had used its terms again.

**Cause.** A disk and a peer were identified by group and member ID only, and Raft took equal positions for equal entries.

**Fix.** Disks and messages name their history by a set of random IDs, which grows at the first start and at each recorded loss.
[docs/spec/replication.md](../docs/spec/replication.md#histories) has the rules.

**Tests.** `history_test.go` in `internal/replica/simulation` and in `internal/replica/wal`. The simulation marks foreign disks with a file
that the replicas do not read, and requires that such a member never votes, acknowledges or serves.

**Cost.** Disk format 2, about 64 more bytes in each message and batch, one more fsync and round trip at a group's first start, and one snapshot after a loss or the migration.
A directory from before a recorded loss is refused if it has [an entry that the group lacks](bugs/own-old-disk-refused.md), and an operator must move it away.

## Designs that were rejected

These were rejected on paper.

| Design | Why not |
|---|---|
| An ID derived from the authority or the members | A rebuild changes neither |
| An ID and an epoch in a log entry of the first leader | The leader writes entries in reused terms before that entry commits. A member that merely lags cannot then be told from a forked one |
| One ID per epoch, of which the highest wins | A forked disk can store a late proposal of the same epoch, and would be accepted with it. With a set, it lacks the earlier ID |
| Naming the history in one step | A crash between two members' writes would make an intact member foreign |
| Migrating with only a majority | The absent member would return without an ID, exactly as a foreign disk does |
| A foreign replica exits at once | After a reboot of the whole group, the others need its answer |
| A foreign replica discards its disk and catches up | That disk may be another deployment's, or hold the only copy of what the group has lost |

## What remains

The group's history cannot be decided if a majority of the disks is foreign and every member has rebooted. A loss that nobody
notices adds no ID, and shows only in the logs. Both exceed the tolerated minority.
