# A disk from a copy of a cluster became the original's leader

**Found by** an independent model that tested the replication fixes, on the real programs.

**Symptom.** A copy of a cluster had run on other ports. The original rebooted with one replica on the copy's directory, and elected that replica.
A copy that had run under the original's addresses did the same, and its commands replaced confirmed ones.

**Cause.** A copy keeps the history ID. To its replicas, their start looks like a reboot, so they add none.

**Fix.** A copy [cannot start on other addresses](cluster-copy-stopped-the-original.md). Replicas also compare the [lineages](../docs/replication.md#lineages) of their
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

## What remains

The original may have stored no commit since the copy was taken, and then reboot with one of the copy's disks. Its disks then equal, byte for byte, those of
a group that went on and of which a majority has rebooted onto old copies. No rule can tell the two apart. The newest disk holds confirmed commands in
the second case, and replaces none that is known to be committed in the first, so it is accepted: `TestKnownIssueStoppedGroupAdoptsTheCommandsOfItsCopy`.
A commit index is stored with the next batch or within a second. An original that loses power sooner after its only batch therefore loses that batch to the copy.

A lineage is bounded. Logs cannot be compared if one has gained 512 origins, which takes about 100 elections, after the index at which the other ends.
