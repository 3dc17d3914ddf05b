# The privacy bound was too low if the two groups' old disks differed in age

**Finder.** An independent model that tested [the bound after a reported rollback](bound-after-reported-rollback.md). All servers rebooted onto copies that were taken two seconds apart,
around the opening of a round. 290 meters presented receipts of that round, and `status` showed a loss, but epsilon 0.00.

**Cause.** If the coordinator's copy was older, it recorded its own loss and took the shard's round for a bound, without asking whether that shard lacked a presented receipt.
If the shard's copy was older, its earlier phase was the recorded reason, and the receipt was dropped.

**Fix.** A shard that lacks a presented receipt bounds no versions, so the coordinator requires a new task and counts the whole budget. A receipt of a round whose uploads the coordinator has not
opened takes precedence over the other reasons. Counting every round that a loss refuses was rejected, because it is no bound either.

**Test.** `TestShardThatLacksAPresentedReceiptBoundsNoForgottenRounds` and `TestOnlyAShardLossWithAnUnexpectedReceiptEndsTheAccount`.

**Cost.** The first case needs a new task.

**Still open.** If the servers act on their own evidence before the first meter presents its receipt, the rollback is [unreported](bound-after-unreported-rollback.md).
A sealed shard reports a later round's receipt only when that round opens, which the coordinator may skip: `TestKnownIssueSealedShardDoesNotReportALaterReceipt`.
Reporting it with the sealed round was tried. It refuses a round that is complete, which `TestReceiptOfARoundThatHasNotOpenedProvesItsLoss` forbids, so a fix needs a new field in the comparison.

**Later.** [Versions from the clock](../clock-numbering-on-servers.md) removed the known issue and its test.
