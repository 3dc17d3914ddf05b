# A task that could not be written still reset the budgets

An independent model that tested the operator's tools ran `authority task --reset-privacy-budget` with `--output` on a full medium. It exited 1, and the next routine `authority lease` signed the reset.

The authority records a change before it hands out anything signed, so that a crash cannot reuse a sequence number. Writing the task's temporary file first would have given that up. Instead, `task`, `lease` and `revoke` now restore
the record if the task has not reached its file. If that fails too, or the command has also changed the keyring, the error still says that the change is recorded.

`TestUnwrittenTaskIsNotRecorded` fails without the fix, which costs nothing.
