# A restart or a clock skipped a new task's wait for receipts

**Finder.** An independent model that tested [the wait of a task from before a reboot](disks-before-task-skip-wait.md). Both groups rebooted onto disks from before task 2, and two followers of
the shard restarted while that task was published again. In three of five runs, round 2.1 was published without 298 receipted updates. A signing time an hour ahead had the same effect without a restart.

**Cause.** A replica started the wait when its process saw the task change, which one that applies the task before it first serves does not. The acknowledgement of the reboot named no task.
A signing time after the process's start ended the wait.

**Fix.** The acknowledgement holds the sequence of the task that the replica has served for a whole window. A roster or sum of a later task is withheld, which is decided from the state that would be reported.
A replica that has kept its witness since its group was new has the largest sequence, and never waits. The rule uses no signing time. An acknowledgement without a sequence acknowledges nothing.

Exempting tasks after the first new one was rejected, because the disks may be from before several tasks. Waiting in every task on every replica was rejected, because a replica that has never
rebooted cannot have lost state unknowingly.

**Test.** `TestTaskThatArrivesDuringARestartGetsAPresentationWindow` and `TestSigningTimeInTheFutureDoesNotEndThePresentationWindow`, which replaces a test of the opposite rule.
`TestShardThatHasNeverRebootedDoesNotWaitInANewTask` limits the cost.

**Cost.** Once a majority of a shard's replicas have ever rebooted or been replaced or upgraded, no roster of a task closes in its first 60 to 150 s. That includes the cluster's first task, of which the tester reported the wait as
needless, and each run of `simulate --cluster`. Disks without a task may be from before that task, so the wait stays.
