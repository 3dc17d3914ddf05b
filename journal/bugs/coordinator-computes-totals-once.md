# A memory fault in the coordinator's leader could change a total

**Finder.** A model that fixed the shards' batch sums, by reading the code. In a test, one flipped bit turned a published total of 5 into 69.

**Cause.** Only the leader added the shards' sums and decoded the totals, and it did so once.

**Fix.** The driver keeps its first command, repeats the whole step, and proposes the second log entry only if the first encodes to the same bytes.
Each round costs one more fetch of the sums, one more decoding, and two more steps of the driver at 20 ms each.

A fault in the leader's copy of the replicated state affects both computations, and could also reach the disk in a snapshot, or the followers with the next
task or weather. Every replica therefore hashes the task, the optimizer, the bundle, the queued changes, the sum and the totals when a command sets them. It compares that
digest after computing a proposal or a snapshot, and whenever it replaces the digest. A mismatch ends the process, and the next start rebuilds the state from the
disk. That costs three hashes of the models per phase. The publication of an operator's changes is now computed twice as well.

A digest in the command, which each replica compares while applying it, was rejected: the faulty leader would accept what its followers refuse. A second
replica's computation of the result was rejected because floating-point results may differ between processor architectures. The checks miss a fault in the milliseconds between
an entry's own digest and the state's, and a fault in code, in derived parameters or in a counter.

**Test.** `TestFaultInOneComputationDoesNotChangeTheTotal`, `TestFaultInTheLeadersStateIsNeverPublished` and `TestFaultInTheStateReachesNoSnapshotAndNoLaterDigest`.
