# The disk of a copy was accepted after very many elections

**Found by** a review of the limits in docs/spec/replication.md, and shown in the simulation only.

**Symptom.** A copy of a group ran under the original's addresses for 600 elections. The original committed commands, and then rebooted with one of the copy's disks. That disk took part in the group.

**Cause.** Both have the same history IDs, and a lineage keeps 512 origins. The copy's lineage began after the end of the original's, and the absence of a conflict counted as agreement.

**Fix.** A voter that starts with committed entries which a majority lacks must be shown to continue the log of one of that majority. Otherwise all rejoining members
wait, and their status gives the remedy. Without a foreign or an old disk, a committed entry is on a majority, so a lagging member or a power cut never causes that wait.

**Rejected.** The reports equal those of one current member, one that was down for long, and one on an old disk. Refusing the longer log would discard confirmed commands there.
A larger limit only moves the boundary, and no limit lets snapshots and vote requests grow without bound.

**Tests.** `TestCopyWithADisjointLineageIsRefused` and `TestOwnDisjointLogSurvivesALaggingMemberAndAnOldDisk` in `internal/replica/simulation`.
`dispute_test.go` in `internal/replica/core` has a case for each condition that prevents a false dispute.

**Cost.** That tolerated fault now needs an operator if both logs are more than 512 origins behind, or share no command with a log of format version 1. Emptying the old disk ends the wait
without a loss. No message or file has changed. A [truncated log](missing-log-stopped-an-upgrade.md) has the same effect as an old disk.
