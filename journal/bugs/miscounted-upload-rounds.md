# The status miscounted the rounds that cost budget

**Finder.** Independent models that tested the dashboard and the operator's tools. A round that was abandoned during key generation counted as an
upload. Rounds that the coordinator had forgotten in a loss of state did not count, so the "upper bound" was 0 after every home had uploaded.

**Cause.** The count was inferred from the roster size in each round's summary, which does not say how far the round came.

**Fix.** The replicated state counts a round if it has opened its uploads or if its outcome is unknown. It costs nothing.

**Test.** `TestSpendingCountsOnlyRoundsThatMayHaveCharged`. The cases of `TestPrivacyBoundCountsRoundsThatMayHaveUploads` that read the history are
now in `TestSpendingOfEarlierReleaseFollowsFromItsHistory`.
