# An outage of the meters completed a measurement

**Finder.** An independent tester of the demand, and one of the storage for a shard's loss. One check-in without meters ended a measurement with a third of the homes.

**Cause.** Every round that ended in the roster phase with a small roster was taken for exhaustion.

**Fix.** A round completes the measurement only if enough meters fetched its bundle, and too few would check in even with the first round's turnout. Any other is retried, and three failures halt, as in training.

**Test.** `TestOnlyOnlineMetersThatStayOutEndTheMeasurement`.
