# The disk of a copy is accepted after very many elections

**Found by** a review of the limits in docs/replication.md, and shown in the simulation only. It is open.

**Symptom.** A copy of a group runs under the original's addresses for 600 elections. The original commits commands, and then reboots with one of the copy's disks. That disk takes part in the group.

**Cause.** Both have the same history IDs, and a lineage keeps 512 origins. The copy's lineage begins after the end of the original's, so nothing conflicts.

**Why it is open.** No fix was implemented. The reports equal those of one current member, one that was down for long, and one on an old disk. That is a tolerated
fault, in which a refusal would discard confirmed commands. A larger limit only moves the boundary, and no limit lets snapshots and vote requests grow without bound.

**Test.** `TestKnownIssueCopyWithADisjointLineageIsAccepted` in `internal/replica/simulation`.
