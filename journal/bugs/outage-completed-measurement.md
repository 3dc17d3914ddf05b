# An outage of the meters completed a measurement

**Finder.** An independent tester of the demand, and one of the storage for a shard's loss. One check-in without meters ended a measurement with a third of the homes.

**Cause.** Every round that ended in the roster phase with a small roster was taken for exhaustion.

**Fix.** A round completes the measurement only if enough meters fetched its bundle, the uploads explain the absent ones, too few would check in even with the first round's turnout, and the round before it showed the same. Any other is retried, and three failures halt, as in training. That costs one more check-in. A first fix without the confirmation failed, because meters fetch the bundle before the round opens, and the outage began after that.

**Test.** `TestOnlyOnlineMetersThatStayOutEndTheMeasurement`.
