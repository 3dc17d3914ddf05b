# Overlapping backups destroyed the backup file

## How it showed

An independent model that tested the operator's tools ran two `operator backup` commands for one path, and killed the second
before its write. The first exited 0, and the file had 0 bytes.

## Cause

Both commands wrote through the same temporary file. Nothing ordered the version check and the rename either, so an older backup
could replace a newer one.

## Fix

`SaveBackup` locks the file's directory from the check to the rename, and waits for the lock until `--timeout`. The kernel
releases the lock of a killed process.

## Test

`TestSaveBackupWaitsForAnOverlappingBackup` in `internal/operator`.

## Cost

Backups into one directory run one at a time. A backup into a directory that another process keeps locked, such as a server's data
directory, fails at the timeout.

## Options that were rejected

A lock on the backup file does not survive the rename and cannot cover the first backup. A separate lock file would stay among the
operator's files.
