# The privacy bound was too low after a rollback that meters had reported

**Finder.** An independent model that tested [the counting of refused reruns](refused-rerun-not-counted.md). Both groups rebooted onto disks from before five rounds, and every meter presented
its receipt of the fifth. `status` counted three uploads. With disks from a paused cluster, it showed epsilon 0.00 and no loss. A new task made both permanent.

**Cause.** The coordinator counted one round for each rerun that it refused, and it halts after three. A shard reported a presented receipt only while a round was open.

**Fix.** A shard also reports the receipt between rounds, and the coordinator records that once for each task. Any such record counts the task's whole budget as spent, and `status` says that it has no
account of earlier tasks. Counting up to the receipt's round was rejected: it needs a new field in the comparison, and is no bound, since the holders of later receipts may be off.
A log that has such a record replays to the higher bound, but an existing snapshot keeps the lower one.

**Test.** `TestReceiptPresentedBetweenRoundsProvesALoss`, `TestReceiptPresentedBetweenRoundsIsRecordedOnceAndCountsAsSpent` and `TestRoundsThatAPresentedReceiptRefusesCountAsSpent`.

**Cost.** After a rollback within a single round, too, `status` shows the whole budget as possibly spent until the budgets are reset. Training does not depend on that figure.
