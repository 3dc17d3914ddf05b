# The status's privacy bound fell to zero after a rebuild

**Finder.** An independent model that tested the fixes of lost data. After it had emptied all disks of the coordinator and restored a backup, `status`
bounded epsilon by 0.00 while a meter had spent 4.08. The meters still enforced their budgets.

**Cause.** A coordinator without a task assumed that no earlier task shared the budget epoch of its first one.

**Fix.** Each task raises the budget epoch by at most 1, so a cluster's first task may continue an epoch whenever its sequence number exceeds its epoch.
`status` then bounds only the current task, and says that the whole budget may be spent, until the next epoch.

**Failed attempt.** The first fix learned of earlier tasks from [the shards](rebuilt-coordinator-reuses-version.md) or from the restored backup, so a cluster that
was rebuilt with neither still showed 0.00. It also gave the current budget as the bound, which is false if an earlier task had a larger one.

**Cost.** One byte of the snapshot. A new deployment that never published the authority's first task has no bound for its first epoch either, and neither has
a rebuilt cluster whose first task resets the budgets. Telling those apart would need another signed field in the policy.

**Tests.** `TestFirstTaskOfRebuiltClusterMayFollowUnknownTasks`, `TestUnknownTasksLeaveTheEpochWithoutABound` and `TestRestoredBackupMayHaveSpentItsBudgetEpoch`.
