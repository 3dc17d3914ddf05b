# The disk of a copy replaced a command whose commit index was not stored

**Found by** a review of the [lineages](disk-of-a-cluster-copy-accepted.md), and shown in the simulation only.

**Symptom.** A group confirmed one command after it had been copied, lost power within a second, and rebooted with one of the copy's disks. That disk was elected, and its log replaced the command.

**Cause.** Reports carry the lineage of the committed entries, and no disk had stored that the command was committed.

**Fix.** A report also has the member's term and last position. An entry that a majority has received in the entry's own term can never be replaced within one history.
If a starting voter has committed a later term at or before its index, the group waits for an operator.

**Test.** `TestDiskOfACopyDoesNotReplaceACommandWithoutACommitIndex` in `internal/replica/simulation`.

**Cost.** None in a group without a foreign disk: 10,000 further schedules all recovered. The rule needs that majority among the other disks. If only one of them has the
entry, it looks like an uncommitted one.
