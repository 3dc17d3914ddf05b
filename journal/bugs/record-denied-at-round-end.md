# A lagging replica could deny a counted upload

**Finder.** A model that read the shard's code. It was not seen in a run.

**Cause.** A request for a record read the state twice. If the replica applied the upload and the end of its round between the two reads, the second
gave 410, which the meter takes as final.

**Fix.** The second read answers 503, so the meter asks again. That costs one request in this rare case.

**Test.** `TestRoundThatEndsDuringARecordsVerificationDeniesNothing`.
