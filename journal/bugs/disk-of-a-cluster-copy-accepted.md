# A disk from a copy of a cluster became the original's leader

**Found by** an independent model that tested the replication fixes, on the real programs.

**Symptom.** A copy of a cluster had run on other ports. The original rebooted with one replica on the copy's directory, and elected that replica.
A copy that had run under the original's addresses did the same, and its commands replaced confirmed ones.

**Cause.** A copy keeps the history ID. To its replicas, their start looks like a reboot, so they add none.

**Fix.** A copy [cannot start on other addresses](cluster-copy-stopped-the-original.md). Replicas also compare the [lineages](../../docs/spec/replication.md#lineages) of their
committed entries in the rejoin rule, and a conflict separates two histories just as different IDs do. A member votes only for a log that can contain its committed entries.

**Tests.** `lineage_test.go` in `internal/replica/simulation` and `internal/replica/core`, `TestDiskOfACopyWithTheSameAddressesIsRefused` and
`TestCopyOfAGroupIsRefusedOnOtherAddresses`. The schedules with foreign disks also use those of a copy.

**Cost.** Every message grows by 20 bytes. Queries, reports, vote requests and snapshots grow by 24 bytes per origin, up to 12 KiB.
A replica that falls idle writes one more batch, for its commit index.
If a copy's disk, one that has continued the original and one that precedes both all reboot, they wait for an operator.

## Designs that were rejected

These were rejected on paper.

| Design | Why not |
|---|---|
| A new history ID at every reboot | Every old disk of the group itself would be foreign |
| A hash chain over the entries | Two logs end at different indexes, and compaction removes the longer one's hash at the shorter one's end |
| Only the terms and their first indexes | A group and its copy that have each rebooted once use the same term at the same index |
| Comparing uncommitted entries in the rejoin rule | They differ within one history after any change of leader |

## What remained

The argument below holds only while a member can answer a rejoin without a write. [Recorded cold starts](../recorded-cold-starts.md) later removed that premise.

The original may have stored no commit since the copy was taken, and then reboot with one of the copy's disks.
No member can tell that disk from its group's newest one. Take a stopped group with the disks D1, D2 and D3, and this run from them: all three boot, member 2 answers the
queries and loses power before its first write, and members 1 and 3 commit commands, which leaves D1'. Then compare two executions:

| | The run is that of | Then | The right outcome |
|---|---|---|---|
| A | A copy | The original boots on D1', D2 and D3 | D1' is refused |
| B | The group itself | Member 3 is restored to D3, and all boot | D1' is accepted, because it has the only copy of confirmed commands |

Only one disk is wrong in each. The disks, the configurations and the certificates are equal byte for byte, and a reboot has removed every witness. The digests of the task, the round and the
models are functions of those disks, so they are equal too, and so is any field that a later format could add. Every rule therefore acts alike in both: acceptance is wrong in A, and refusal loses
commands in B. Only an identity that cannot be copied with a machine's files would separate them.

A rule that always waits for an operator is wrong in neither, and was tried: it dropped the exception for a log that provably continues the majority's.
Three of the 300 default schedules, which have no foreign disk, then never recovered, and neither did `TestCopiesFromBeforeTheMigrationAreRepaired`. That breaks the promise that an old
disk is repaired without an operator. So the disk is accepted. It only extends the original's committed log.

Related cases make the group wait: a copy that would [replace a fresh command](copy-replaced-a-fresh-command.md), and one whose [lineage is disjoint](copy-with-a-disjoint-lineage.md).
