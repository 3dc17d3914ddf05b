# A restart after a reboot skipped the wait for receipts

**Finder.** The model that made [rebooted shards wait for the meters' receipts](loss-in-both-groups.md), by reading the code. If majorities of a shard and
of the coordinator rebooted onto old disks, and the shard's processes restarted within the next minute, the round could be published before any meter
had presented a lost receipt. An independent model that tested the core got the same result from disks that were copied before the round opened.

**Cause.** A replica inferred a reboot from its missing witness, which the first process after the reboot writes again. The fix showed two more gaps. The
minute was a sum of periods of service, although a meter that tries between two of them returns much later. And a disk from before the roster had closed
skipped the wait, because its round was idle or its new roster was complete. The shard also ignored receipts of a round that it had not opened yet.

**Fix.** An empty file beside the witness says that the last reboot was waited out. A start without a witness removes it, so losing the file only repeats
the wait. Any interruption restarts the window. The replica withholds rosters as well as sums, in any round of the task, and a receipt of a later round marks
all rounds up to that one as lost. A marker in the log was rejected, because a replica would have to commit it before it serves.

**Test.** `TestRebootIsReportedUntilItIsAcknowledged`, `TestInterruptionRestartsThePresentationWindow`, `TestReceiptOfARoundThatHasNotOpenedProvesItsLoss`
and `TestRebootedShardWithholdsOnlyASumThatMayLackReceipts`.

**Cost.** After a majority of a shard has rebooted or lost its disks, the next round also waits for the window. Eleven end-to-end tests have such a round.
They overlap their waits.
