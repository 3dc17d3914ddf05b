# An export kept an earlier task's slots

## How it showed

Two independent models, which tested the operator's tools and the readers, exported 8 slots and then 4 into one directory. It held
8 files, of which 4 belonged to the old task.

## Cause

`ExportModels` wrote the new slots and did not look at the directory.

## Fix

It removes every other `slot-N.onnx`, under a lock on the directory, so that two exports do not mix either. Files with other names
stay.

## Test

`TestExportRemovesOnlyTheSlotsOfAnEarlierExport` in `internal/operator`.
