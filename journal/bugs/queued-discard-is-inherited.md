# A task without flags inherited a queued discard

## How it showed

An independent model that tested the operator's tools queued task 3 with `--discard-models` during a round, and then task 4
without flags. Task 4 started with untrained models, and `status` had not shown the queued discard.

## Cause

`queueTask` copied a queued change's flags to any later change. That was meant only for a revocation that follows a restore.

## Fix

Flags pass only to a later list or lease of the same task. A later task withdraws a queued discard. It is refused while a restore
is queued, since dropping the restore would undo a confirmed command. The same file without its flag is refused too. `status`
lists the queued changes.

Old log entries must replay as before. Each leader therefore first commits `adoptVersion4Rules`, and the new rules apply only to
the entries after it.

## Test

`TestLaterTaskDoesNotInheritAQueuedDiscard` and `TestQueuedRestoreIsNeitherDroppedNorPassedOn` in `internal/server/coordinator`.

## Cost

Two sequences of commands that were accepted are now refused, each with a remedy.
