# A foreign snapshot of an earlier release was taken for the group's own

**Found by** the model that fixed [disjoint logs](foreign-disk-before-the-migration.md), and shown in the simulation.

**Symptom.** A disk of format version 1 with only a snapshot takes part in another group whose log has the same term at the same index. It keeps its own state, and can then lead.

**Cause.** Such a snapshot names no incarnation. No member lacks an entry that this disk has committed, so the replication layer has nothing to compare or to dispute.

**Fix.** The evidence comes from the state machines. Both keep the signed task, and a deployment's root key never changes. A server refuses a disk without a history ID if
its snapshot has a task that the server's authority has not signed. It does so before it changes the disk or dials anyone.

**Test.** `TestReleasedDirectoryOpensOnlyUnderItsAuthority` in `internal/server`, with the directories of all three releases.

**Cost.** Each start before the migration decodes its snapshot twice. The refused replica answers no queries, so members that have rebooted
[wait](foreign-disk-with-other-addresses.md) until an operator follows the remedy.

**What remained.** Two clusters of one authority on the same addresses pass that check. Waiting instead would have stopped every upgrade of a group whose members have only snapshots.
The members now [compare their states](state-digests-before-the-migration.md).
