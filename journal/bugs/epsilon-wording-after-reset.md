# `status` claimed to include tasks from before a reset of the budget

**Finder.** An independent model that tested the operator's tools. After `--reset-privacy-budget`, it printed an epsilon of 0.00 with "this cluster's earlier tasks included".

**Cause.** The bound covers one budget epoch, and the text did not say so.

**Fix.** The text says that the count starts at the last reset.

**Test.** `TestSpendingAfterAResetDoesNotClaimAllEarlierTasks`.
