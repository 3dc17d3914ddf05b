# Two copies from before the upgrade displaced the intact disk

**Found by** an independent model that tested the history IDs, on the real programs.

**Symptom.** A group rebooted with two replicas on copies from before the upgrade. They served without a confirmed command, and the intact replica exited. No release had this bug.

**Cause.** The disks without an ID formed a history of their own, which won by majority.

**Fix.** [Recognized copies](damaged-log-foreign-after-upgrade.md) join the intact disk's history and are repaired from it. Other disks without an ID never win by majority.

**Tests.** `TestCopiesFromBeforeTheMigrationAreRepaired` and `TestDisksWithoutAnIDDoNotOutvoteAMigratedDisk`.

**Cost.** A group that reboots before its migration, with one foreign disk that has an ID, waits until an operator moves that disk away.
