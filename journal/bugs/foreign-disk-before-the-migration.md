# A foreign disk was accepted during the upgrade

**Found by** a scenario of the simulation, and then shown on the real programs.

**Symptom.** A group was upgraded with one replica on another deployment's directory of format version 1. That replica voted and acknowledged.

**Cause.** Neither disk had a history ID, and nothing else was compared.

**Fix.** Commands of version 1 already name the random incarnation that proposed them, so these disks have a [lineage](../../docs/spec/replication.md#lineages) from their
snapshot on. Two logs that overlap are compared by it. A log that has committed more than a recovered majority holds is foreign too, which covers an upgrade without a reboot.

**Tests.** `TestForeignDiskIsRefusedBeforeTheMigration` and `TestWitnessedMajorityRefusesALongerLogBeforeTheMigration` in `internal/replica/simulation`.

**Cost.** If every member has rebooted, the group waits until an operator moves the foreign directory away, because disks without an ID never win by majority.

**Disjoint logs.** A snapshot of version 1 names no incarnation, so two logs without a common index cannot be compared. A foreign log that ends before the group's begin
looks like a lagging member's, and is overwritten by a snapshot. One that began after the group's end was accepted by a group that had rebooted, and replaced its log, also on the real programs with a disk from before a rebuild. The group now
[waits for an operator](copy-with-a-disjoint-lineage.md): `TestDisjointForeignLogIsRefusedBeforeTheMigration`. For logs that end at the same position, only
[the state machines' data](foreign-snapshot-without-origins.md) is evidence.
