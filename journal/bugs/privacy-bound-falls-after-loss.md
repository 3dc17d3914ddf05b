# The status's privacy bound fell after a loss

**Finder.** An independent model that tested the fixes of the operator's tools. The coordinator lost a task and its round with two disks. Under the
next task of the same budget, the bound on epsilon was 0.00, after 4.08.

**Cause.** Forgotten rounds were counted only if a shard could bound them within the surviving task.

**Fix.** A loss without such a bound counts as having spent the whole budget, also in the next task if a forgotten one may have shared its budget
epoch. The bound may then be far above what homes have spent.

**Test.** `TestForgottenRoundsMayHaveSpentTheWholeBudget`.
