# A refused revocation took effect

An independent model that tested the operator's tools found this. After a rotation of the receipt key that could sign no task, `authority revoke` and `authority lease` exited 1, and the next task had their changes.
The error's remedy was another rotation, which failed in the same way.

## Cause

Both commands saved their change before they signed, and undid it only if the file could not be written.

## Fix

They also undo it if the signing fails. The error names `authority task` too.

## Test and cost

`TestChangeThatCannotBeSignedIsUndone` in `internal/cli`. The operator repeats the command after the new task.
