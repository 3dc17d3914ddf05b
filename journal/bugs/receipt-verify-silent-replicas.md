# Silent replicas used up the timeout of `receipt verify`

**Finder.** A model that read the code after [the same bug in the operator's commands](silent-first-replica.md).

**Cause.** One timeout of 10 s covered all replicas, and a session waits 4 s for the first silent one and 8 s for the second. Two silent addresses could thus fail the check, although a majority answered.

**Fix.** Each replica has its own 10 s, and the next one is asked [once the transfer stalls](receipt-verify-on-a-slow-link.md). The order is still random, and the first answer or refusal counts.

**Cost.** A replica that is down costs 1 s per request.

**Test.** `TestSilentReplicasDoNotUseUpTheTimeout`.
