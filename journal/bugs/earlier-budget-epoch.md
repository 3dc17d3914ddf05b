# The cluster accepted a task of an earlier budget epoch

**Finder.** An independent model that tested the fixes of the operator's tools. An older copy of the authority signed two tasks, and the second
replaced a task that had reset the budgets.

**Cause.** Only the sequence numbers were compared.

**Fix.** The coordinator refuses a lower epoch, and names the recovery. It costs nothing.

**Test.** `TestTaskOfEarlierBudgetEpochIsRefused`.
