# An older copy of the authority undid restrictions

**Found by** an independent model that tested the operator's tools.

**Symptom.** The cluster ran task 2 with epsilon 3, a pilot and a removed address. A copy from task 1 signed twice, and its task 3 restored epsilon 4, the whole fleet and the address, without a flag.

**Cause.** A task names neither its predecessor nor the flags with which it was signed, so only sequence numbers expose a copy. `authority recover` also kept the copy's later policy if that ended a pilot within the same budget.

**Fix.** A smaller budget, the start of a pilot and the removal of an address raise the revocation list's sequence by 100. The existing check of servers and meters then refuses the copy, with the remedy. `authority recover` takes an unknown pilot with its expiry.
Comparing the tasks in `operator task` was rejected: an intended raise looks the same there, so every flag would have to be repeated at publication, which breaks existing scripts. A much larger step would prevent the recovery without a task file, which repeats `authority lease`.

**Open.** A copy that makes such a restriction itself catches up. So does one that lacks only other changes: the first task, a smaller pilot, a shorter lease, or a restriction by an earlier release. A complete fix needs the predecessors' digests in the task, which changes its format.

**Tests.** `TestOlderCopyDoesNotUndoARestriction` and `TestKnownIssueOlderCopyWithItsOwnRestrictionRaisesTheBudget`.

**Cost.** The recovery without a task file needs 100 leases for each lost restriction. A copy that signs a restriction now overtakes lost extensions and added addresses at once, where it needed one command for each; `status` warns about the missing addresses.
