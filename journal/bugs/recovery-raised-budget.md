# Recovering an older copy of the authority raised the privacy budget

**Finder.** An independent model that tested the fixes of the authority. The cluster ran at epsilon 4, and an older copy signed two tasks at 8. After
the documented recovery the cluster ran at 8, without `--raise-privacy-budget`.

**Cause.** The recovery moved the copy's later policy into the published budget epoch without comparing the budgets.

**Fix.** It takes the published policy unless the later one keeps its budget. The cost is that an intended raise must be signed again.

**Test.** `TestRecoverDoesNotRaiseThePublishedBudget`.
