# Disks from before a task skipped the wait for receipts

**Finder.** The manual stated it as a limit. An independent model that tested the fixes of lost data suspected the same of a receipt under a rotated key. Both were reproduced
on real servers: all disks were copied in task 1, 298 meters got receipts in round 2.1, and the servers rebooted onto the copies. Task 2 was published again from a directory without
its note, and round 2.1 was published without those updates, although their holders returned after 35 s. A task that is queued in the copy is published again without an operator.

**Cause.** A shard ignores receipts of a later task, whose key it may not know, and any change of the task ended [the wait](loss-in-both-groups.md). A receipt key
belongs to a task, so the rotated key is the same case.

**Fix.** Only a task that was signed after the process started ends the wait. Any other restarts it when it arrives, also if the earlier wait is over. The replica removes the file that
acknowledges its reboot, so a restart does not skip the new wait. Accepting receipts of later tasks was rejected: a rotated key cannot be checked, and a stolen one would void every future task.

**Test.** `TestTaskSignedBeforeTheStartGetsAWholePresentationWindow`, `TestReceiptUnderARotatedKeyProvesALossOnceItsTaskIsPublished` and
`TestTaskSignedAfterTheStartEndsThePresentationWindow`.

**Cost.** If a majority of a shard restarts between the signing and the publication of a task, its first round waits 60 to 150 s. The rule trusts the clocks, as
[the refusal of forgotten tasks](forgotten-task-reused-versions.md) does. It fails if the authority's is ahead by more than the time from the signing to the reboot.
A restart could also skip it, so [a rule without clocks](restart-skipped-task-wait.md) has replaced it, and the last of these tests.
