# An old policy file erased the centroids, and the next backup their only copy

**Found by** an independent model that tested the operator's tools.

**How it showed.** A task with another `signature_count` and the next `operator backup` both exited 0. Restoring the backup then gave centroids of sizes 1 and 0 instead of 331 and 323.

**Cause.** The check of a task's shape ignored the signature count, and a backup's descent covered only the weights.

**Fix.** Such a task is refused without `--discard-centroids`. An ancestor's digest now covers the trained centroids, and models that have lost them have no ancestors. The digests of earlier releases count only while the signature count is unchanged.

**Test.** `TestTrainedCentroidsAreDiscardedOnlyOnRequest`.

**Cost.** None that can be measured beside the hash of the weights.
