# The cleanup removed another program's files

An independent model that tested the operator's fixes found this. `plan --output` deleted two old files of another program from its directory. No release had the bug.

## Cause

Any name with 26 capital letters before `.tmp` counted as this program's.

## Fix

Temporary files end in `.blindcohort.tmp`, and only those are removed.

## Test and cost

`TestReplacementRemovesOldTemporaryFilesOfOtherPaths` in `internal/platform/vfs`. The longest name of an output file is 12 characters shorter.
