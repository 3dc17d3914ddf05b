# A round was published after both groups had lost receipts

**Finder.** An independent model that checked the promises. If majorities of a shard and of the coordinator both rebooted onto old disks, the round
was published without the updates that had been receipted since.

**Cause.** No server had any evidence, since their state was one that a power cut could have left.

**Fix.** Meters present their receipt in every poll for the end of its round. A shard that lacks a validly signed one records that in its log, and the
coordinator refuses the round. One meter suffices. A rebooted replica withholds the round's sum until [every running meter](running-meter-missed-presentation-window.md)
has had its turn, unless its whole roster has uploaded. That costs 155 bytes in each such poll, and that wait after a power cut.

**What remains.** The bug remains if every holder of a lost receipt is off or cut off for the whole wait, and no fix exists. Take two runs that are equal until
the disks are copied. In the first, the power fails at that moment, and one meter of the roster drops out for good. In the second, that meter uploads, gets its
receipt and drops out, and then the power fails and the copies are restored. Every server now has the same disk in both runs, and no other meter has
been told of the upload, so the servers act alike in both. They must publish in the first, since a round has to survive a power cut and a dropout. So they publish
in the second. Only storage outside the restored disks, written before each receipt, could tell the runs apart, and that is one more replica whose disk is assumed not to be old.

**Test.** The case "old disks of both groups after a power cut" of `TestPublishedRoundHasEveryReceipt` uses real processes.
`TestOnlyAMissingReceiptOfTheOpenRoundProvesALoss` and `TestRebootedShardWithholdsOnlyASumThatMayLackReceipts` cover the shard.
[Checkpoints on the key holders](../checkpoints-on-key-holders.md) later closed what remained.
