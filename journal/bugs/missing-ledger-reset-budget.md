# A missing state file reset the privacy budget

Independent models that tested the clients and privacy found this. They removed `ledger` from a meter that had spent epsilon 4 of 4, and it
spent the same again. By the code, a missing `task` or `bundle` likewise allowed older versions, and a missing `key-holder` a second ticket in one round.

## Cause

A new meter has none of these files, and nothing told it from one that had lost them.

## Fix

Version 2 of `secret` lists the files that the meter has saved, so the list cannot be lost without the identity. A file is listed before its first save returns.
The meter and `meter status` refuse a directory in which a listed file is missing or damaged, and name a remedy that does not restore the budget.

A directory of an earlier release gets its list at the first start. Its other files are the only evidence of an earlier loss: a receipt or a charged outcome
implies a ledger, which implies a bundle, which implies a task. A ledger that was lost together with all of that evidence before the upgrade is not noticed.

Creating empty files in `meter init` was rejected, because every reader would have needed a third state.

The TypeScript client keeps its keys and its budget in one file, so it could not lose only the budget. It now names the remedy too.

## Tests and cost

`TestFileIsRequiredOnceItIsSaved`, `TestReleasedDirectoryRequiresItsFilesAfterUpgrade` and `TestReleasedDirectoryThatLostFileBeforeUpgradeIsRefused`.
A meter rewrites `secret` up to four times in its life. An earlier release cannot open the directory afterwards.
