# A revocation seemed to need `--discard-models`

## How it showed

An independent model found it by reading the code. Once the authority has signed a task with another slot count, `authority
revoke` writes that task with the new list. The cluster refused it, and advised only `--discard-models`.

## Cause

The message omitted the remedy that keeps the models: a new task from the previous policy file includes all revocations.

## Fix

The message and the manual name that remedy first. It starts the training schedule again, as any new task does.

## Test

`TestTaskOfAnotherShapeNamesARemedyThatKeepsTheModels` in `internal/server/coordinator`.

## Options that were rejected

The coordinator cannot pair the new list with its running policy, because the list's signature covers the whole task.
