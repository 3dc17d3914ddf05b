# A panic in a batch confirmed its other requests

**Finder.** A model that read the shard's code. It was not seen in a run, and no input is known that causes such a panic.

**Cause.** The first request of a batch processes it. After a panic, which the HTTP server recovers, the others went on with an empty verdict, which
means success. A check-in would have been confirmed without being stored.

**Fix.** Those requests get 503, and a signature is verified again by itself. It costs nothing.

**Test.** `TestPanicInABatchFailsItsOtherRequests`.
