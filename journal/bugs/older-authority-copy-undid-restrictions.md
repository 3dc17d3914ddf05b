# An older copy of the authority undid restrictions

**Found by** an independent model that tested the operator's tools.

**Symptom.** The cluster ran task 2 with epsilon 3, a pilot and a removed address. A copy from task 1 signed twice, and its task 3 restored epsilon 4, the whole fleet and the address, without a flag.

**Cause.** A task names neither its predecessor nor the flags with which it was signed, so only sequence numbers expose a copy. `authority recover` also kept the copy's later policy if that ended a pilot within the same budget.

**Attempt.** A smaller budget, the start of a pilot and the removal of an address raised the revocation list's sequence by 100, and `authority recover` took an unknown pilot with its policy.
That refused the first case. A second independent model then showed three regressions: a copy's own step overtook tasks that used to refuse it, recovering an old pilot raised the
published budget, and meters that were enrolled after a lost step refused every task. The first two leak as much as the bug, so the change was undone.

Comparing the tasks in `operator task` was rejected: an intended raise looks the same there, so every flag would have to be repeated at publication.
A complete fix needs the predecessors' digests in the task, which changes its format.

**Tests.** `TestKnownIssueOlderCopyThatSignsTwiceRaisesTheBudget` and `TestKnownIssueRecoveryOfACopyWithALaterPolicyEndsAPilot`.

Both bugs were fixed later; see [the task chain](../task-chain.md).
