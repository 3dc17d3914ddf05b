# A canceled training kept running in the worker

**Finder.** An independent tester of the privacy promises, with a mock server whose measurement ended on day 2^31 - 1. Each of its rounds left a goroutine
in a loop, and the meter was then charged for zeros in honest rounds.

**Cause.** The worker only canceled a training, and counted as healthy while it answered refreshes. Few unsigned values of a bundle had a range.

**Fix.** The worker exits if a training has not returned 2 s of running time after its cancellation, and the meter starts another in the same window.
Exiting whenever the previous training is still running at the next request was rejected: a slow worker reads several requests at once, and would never finish loading.

The meter also refuses a bundle with step 0, with public data outside the years 1 to 9999, or with a measurement that does not decode or fit an upload. Every encoding of
the models and centroids is finite. The step needs no upper bound below 2^31, because it only seeds the rotation and selects a phase. A stored bundle is not checked
again, so that one which an earlier release saved cannot prevent the start.

**Cost.** One goroutine per training, and a reload of the readings after an exit.

**Tests.** `TestWorkerExitsIfACanceledTrainingKeepsRunning` and `TestBundleWithAValueOutOfRangeIsNotSaved`.
