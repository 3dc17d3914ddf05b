# A backup of a rebuilt cluster overwrote the trained models

## How it showed

An independent model that tested the operator's tools trained a cluster, took a backup, rebuilt the cluster and published a task
without `--restore`. The next scheduled backup exited 0 and replaced the only trained models with untrained ones.

## Cause

`SaveBackup` compared only versions. A rebuilt cluster can have an equal or higher version with any models.

## Fix

The coordinator keeps a digest of each set of weights that its models were trained from, and a backup carries that list (format
version 2). A restore continues the backup's list, and a discard empties it. A file is replaced only by a backup that has its
weights or lists them. A file of an earlier release needs no migration, because its digest is computed from its weights.

## Test

`TestSaveBackupReplacesOnlyAnAncestor` in `internal/operator` runs on the backup of each release.
`TestBackupDescendsOnlyFromTheModelsThatItWasTrainedFrom` is in `internal/server/coordinator`.

## Cost

32 bytes per trained round in each snapshot and backup, up to 512 KiB. A scheduled backup fails after an intended discard or
rollback until the old file is moved away. It also fails if an earlier release trained further after writing the file.

## Options that were rejected

An origin and a step count miss a fork: after the restore of an older backup, further training passes the step count of the
abandoned branch. Keeping every replaced file would leave untrained models under the name that the restore steps use.
