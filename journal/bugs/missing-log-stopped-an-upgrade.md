# A missing log beside a lagging member stopped an upgraded group

**Found by** an independent model that tested the fix for [disjoint logs](copy-with-a-disjoint-lineage.md), on the real programs.

**Symptom.** On 6d543f8, member 3 missed one round and two commands. All members lost power, member 2 lost its only segment, and all started on the new release.
They waited with "the committed log of member 1 cannot be compared with the logs of members [2 3]". Before that fix, the group recovered by itself.

**Cause.** A member that knows of its loss does not count toward that dispute, but member 2 did not know. A missing log was recognized only by the history ID
in the snapshot, which format version 1 lacks. Such a snapshot has no origins either, so nothing showed that member 1 had continued the other logs.

**Fix.** A snapshot after the bootstrap without any complete batch proves a loss. In every release, a start writes a batch before any snapshot, and the last batch is never released.

**Tests.** `TestSnapshotWithoutABatchProvesLostState` in `internal/replica/wal`, and `TestMissingLogBesideALaggingMemberIsRepairedBeforeTheMigration` in `internal/replica/simulation`.

**Cost.** Such a disk now counts like an empty one. A majority of them records a loss, and one of them in a group of three no longer helps to dispute a foreign disk, which is a second fault.

**A truncated log.** A log that keeps its first batches looks like an old copy. If it reaches the longest log's snapshot, both members have a [state digest](state-digests-before-the-migration.md) there.
Equal digests at the end of its commands now prove that the longest log continues it: `TestTruncatedLogBesideALaggingMemberIsRepairedBeforeTheMigration`.
Another group that has reached the same state at the same term and index would pass too. Its disk is then as good as a copy's under an earlier release, which is a listed limit, and no command of the shorter log is lost.

**A limit.** If both shorter logs end before that snapshot, no state can be compared, and the group still waits: `TestKnownIssueLogsBeforeAReleasedSnapshotStopTheUpgrade`. Nothing is lost, and
[the reason](dispute-remedy-named-the-only-copy.md) gives the remedy. The reports equal those of a group with a longer foreign log, so accepting them would let that log replace confirmed commands again.
Accepting a log that begins just after a member's end, in the same term, was rejected on paper: a cluster and its rebuild take snapshots at similar positions.
