# The remedy for a disputed log pointed to the only copy of confirmed commands

**Found by** an independent model that tested the fix for [disjoint logs](copy-with-a-disjoint-lineage.md), on the real programs.

**Symptom.** After [a log had lost its end](missing-log-stopped-an-upgrade.md), the reason and the manual offered two causes: member 1 is foreign, or another member was restored from a copy.
An operator who knew that nobody had restored a copy was left with emptying member 1, which alone had the last confirmed commands.

**Cause.** Both texts omitted a truncated log, and the reason did not say what was at stake.

**Fix.** Both say that this member may have the only copy, and begin with a copy of every directory. Emptying that member requires evidence that its directory is foreign.
Otherwise the operator empties the other members, one at a time, and stops when the wait ends.

**Test.** `TestKnownIssueLogsBeforeAReleasedSnapshotStopTheUpgrade` in `internal/replica/simulation` checks the reason, and that its remedy keeps every command on either member.

**Cost.** None.
