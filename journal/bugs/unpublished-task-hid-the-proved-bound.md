# An unpublished task made the proved bound unknown

**Found by** an independent tester of the operator's tools. After the documented rotation of the receipt key, `epsilon_bound` was `null` until the budgets were reset.

**Cause.** The coordinator knew only the budgets of the tasks that it had run, and a skipped number may have had a larger one.

**Fix.** [The chain states the epoch's largest budget](../authority-copies.md), and from which task on the authority knows them all. The coordinator's own record covers the tasks before. Each new maximum adds 40 bytes to the task.

**Tests.** `TestTaskStatesTheLargestBudgetOfItsEpoch`, `TestLostTasksHaveUnknownBudgets`, `TestReleasedDirectoryKnowsOnlyItsLatestBudget` and `TestChainBoundsTheBudgetsOfUnpublishedTasks`.
