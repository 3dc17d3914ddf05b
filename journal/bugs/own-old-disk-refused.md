# An old copy of a replica's own disk was refused

**Found by** a comparison of the replication documents with the promise that an old disk is repaired. No release had this bug.

**Symptom.** A replica exited as foreign on every copy from before a recorded loss, and on a copy from before the upgrade whose writer no member's log recorded.

**Cause.** Such a copy lacks a history ID, as a forked disk does, and nothing showed which of the two it was.

**Fix.** Where the replica used to stop, it now compares its whole log with the [lineages](../../docs/spec/replication.md#lineages) in the reports. If the group has committed all of it,
the replica takes over the IDs and is repaired. It does so only after a majority has recovered without it. Taking them over at the first message was rejected on paper:
a lagging member could then give a single foreign disk a majority.

**Tests.** `TestCopyFromBeforeALossIsRefusedOnlyWithLostCommands`, `TestCopyFromBeforeTheMigrationIsRepairedAfterALoss`, `TestCopyOfADiskLostBeforeTheMigrationIsRepaired` and
`TestSchedulesWithDisksFromBeforeALoss` in `internal/replica/simulation`.

**Cost.** None beyond that of the lineages.

## What is still refused

| Directory | Why |
|---|---|
| One from before a loss, with an entry that the group lacks | The group has reused its positions, so Raft would keep the entry and fork the state. A repair would have to erase the directory, which may hold the only copy of confirmed commands |
| One from before the upgrade, if snapshots of version 1 have replaced its writer's batches and its commands on every member | It shares nothing with the group, exactly as another deployment's directory. A repair would erase that deployment's data: `TestKnownIssueCopyWithoutARecordedAncestorIsRefused` |
| A majority from before a loss | It exceeds the tolerated minority, and the one newer disk may be that of a copy |
