# A cloned gateway was never named

**Finder.** An independent model that operated a deployment from the manual. Two gateways with one state directory were refused in turn, round after
round, and no status said so.

**Cause.** A shard refused the second check-in and kept no record of it.

**Fix.** A meter with a second check-in in two rounds within 16 becomes the suspicion `duplicate_check_ins`. One round is not enough, because a reboot
during check-in looks the same. It costs one table entry per such meter and replica.

**Test.** `TestMeterThatKeepsCheckingInTwiceIsSuspected`.
