# The lock of a temporary file would block its writer on SMB

An independent model that read the fixes reported this. It was not reproduced, because no SMB mount was available. No release had the bug.

## Cause

The writer locked its temporary file through one file description and wrote through another. By flock(2), the lock of an SMB mount is mandatory since Linux 5.5,
so a backup to such a share would fail.

## Fix

The writer locks the file description through which it writes.

## Test and cost

`TestReplacementWritesThroughTheLockedFile` in `internal/platform/vfs` checks that on a local file system. The fix has no cost.
