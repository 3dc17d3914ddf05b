# A restore exited 0 without restoring

## How it showed

An independent model that tested the operator's tools published one task file twice at the same moment, once with `--restore`.
Both commands exited 0, and the models were not restored.

## Cause

The coordinator took its current task for a repetition and ignored the flags. Only the client refused that case, from a status
that could be outdated when the request arrived.

## Fix

The replicated state refuses the flags for the task that it runs, and the client no longer reads the status. A retry is recognized
by its request ID, so the simulator now keeps one ID across its retries.

## Test

`TestPublishedTaskRefusesToReplaceTheModels` in `internal/server/coordinator`.
