# A backup replaced a symbolic link

## How it showed

An independent model that tested the operator's tools gave `operator backup` a link to a file on another volume. The command
exited 0, the link became a regular file, and the target stayed old.

## Cause

The atomic write renames a file onto the path, which replaces a link instead of following it.

## Fix

`SaveBackup` resolves the path first. It refuses a link whose target is missing, since the volume may not be mounted. The first
backup must therefore name the target.

## Test

`TestSaveBackupFollowsASymbolicLink` in `internal/operator`.
