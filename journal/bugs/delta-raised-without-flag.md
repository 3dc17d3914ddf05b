# Delta rose without `--raise-privacy-budget`

An independent model that tested privacy signed a task with epsilon 4 at delta 1e-7, and then one with epsilon 2 at delta 1e-3 in the same budget epoch. No flag was needed.

`StartTask` compared only rho, which is smaller for the second pair. But a meter keeps a second account, for the probability that a round's noise fails, and its limit is a part of delta.
`StartTask` now compares delta too. A step of `TestBudgetChangesOnlyOnRequest` fails without that. The fix costs nothing, except that such a task needs the flag.
