# A shard that was bootstrapped again did not wait for receipts

**Finder.** An independent model that tested [the wait in every task](restart-skipped-task-wait.md). The coordinator rebooted onto old disks, and all replicas of the shard were bootstrapped again,
or booted copies from before their first start. The round was published within 26 s, without 290 receipted updates whose holders returned after 42 s.

**Cause.** Such a shard cannot tell itself from a new one, which does not wait. The coordinator had lost the checkpoint that otherwise exposes it.

**Fix.** A leader whose replica has ever rebooted accepts no roster or sum of a shard for one window after it has sent that shard its first directive.
Two rules on the shard were rejected, because they delay the first round of every new deployment: always to wait, and to wait in a task that was signed before the bootstrap.
Requiring a new task was rejected, because it would halt training after every total loss of a shard beside an intact coordinator that has once rebooted.

**Test.** `TestRebootedCoordinatorWaitsForTheReceiptsOfABootstrappedShard`.

**Cost.** Under such a leader, no roster closes for 60 to 150 s after a shard is added, replaced or bootstrapped again.

**Later finds.** [An election, an outage or a lagging leader cut that wait short](bootstrapped-shard-wait-cut-short.md).
