# A failed export truncated the earlier one

## How it showed

An independent model that tested the operator's tools ran `export` under a file size limit. The earlier `slot-0.onnx` was left
truncated.

## Cause

Each file was written in place.

## Fix

All files are written and synced in a subdirectory, and renamed only then.

## Test

`TestFailedExportKeepsTheEarlierExport` in `internal/operator`.

## Cost

One fsync per slot, and room for both exports during the write.

## Options that were rejected

An atomic write of each file would mix two tasks' models if a later write failed. Exchanging the whole directory would also cover
a kill between two renames, but the directory may hold the user's other files or be a mount point.
