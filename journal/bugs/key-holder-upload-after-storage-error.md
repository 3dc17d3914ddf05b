# A key holder did not repeat an upload after a storage error

**Finder.** A model that fixed the [key holders' uploads after an outage](key-holder-drops-upload.md), by reading the code.

**Effect.** If the disk refused one write during the proof, a charged key holder got no receipt, although the disk recovered while uploads were open.

**Cause.** Other meters repeat the upload in the next call of `Participate`. A key holder's call returns only after the seal, and it repeated the upload only after `ErrUnreachable`.

**Fix.** It repeats a pending upload after any error, with a pause that doubles from 5 s to a minute. The pause ends when the witness expires.

**Cost.** An error that a later attempt overcomes is not reported.

**Test.** `TestKeyHolderUploadsAfterAStorageError`.
