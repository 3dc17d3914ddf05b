# A full disk ended the meter, and kept its secrets

An independent model that tested the clients found this. With a full disk, a meter exited at start-up, and a key holder exited at its share lifetime with its seed still
stored. By the code, the witness of an upload stayed too.

## Cause

Every start rewrote the credential. An erasure wrote a new file, which needs space, and the daemon exited on that error.

## Fix

The credential is saved only if it has changed. If the erased state of a key holder cannot be written, the file is truncated, which needs no space. The age
record still has the round, so the meter draws no second ticket in it. The ledger cannot be truncated, so the witness has a file of its own, which is saved first.
If even a truncation fails, the secrets are erased from memory, the round fails visibly, and the meter tries again every minute.

Overwriting the files in place was rejected: a power loss would damage the ledger, and a copy-on-write file system needs space for it.

## Tests and cost

`TestSecondStartReplacesNoStateFile`, `TestKeyShareExpiresOnFullDisk` and `TestWitnessExpiresOnFullDisk`. An upload takes one more durable write before its record, and one truncation.
