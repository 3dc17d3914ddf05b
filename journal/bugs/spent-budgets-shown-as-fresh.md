# A new task presented spent budgets as fresh

**Finder.** An independent model that operated a deployment from the manual. The documented `operator resume` spent every home's budget within
minutes. The next task showed "epsilon 0.00 of 4", and waited for meters that never came.

**Cause.** The bound covered only the current task, and the deployment steps opened rounds without a limit or an interval.

**Fix.** The coordinator carries the bound from task to task within a budget epoch, and `status` warns while a task may have no meter with budget. The
deployment steps set an interval and a number of rounds, and say what they spend. It costs about 10 bytes of the snapshot. An estimate of how many
meters still have budget was left out, because it needs the size of the fleet in the policy. A rebuilt cluster does not know the tasks of its
predecessor.

**Test.** `TestSpendingOutlastsTaskButNotBudgetEpoch` and `TestNewTaskDoesNotPresentSpentBudgetsAsFresh`.
