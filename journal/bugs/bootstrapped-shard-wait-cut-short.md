# An election, an outage or a lagging leader cut a bootstrapped shard's wait short

**Finder.** Independent models that tested [the wait for a bootstrapped shard](bootstrapped-shard-skipped-wait.md). A round was published without 290 receipted updates if the coordinator's leader restarted
during the wait or before a lost task was published again, if the shard was down for 65 s, or if the leader had missed the round and never rebooted.

**Cause.** Only the leader that had sent the shard its first directive waited, and only if it had rebooted itself. Its time ran on while no meter could reach the shard.

**Fix.** Three rules use only the existing state and status.

1. The window counts only the time in which the shard is available. Restarting it after each outage was rejected, because failing polls could then hold it open indefinitely.
2. Every leader that has ever rebooted waits for one window in its term and task, unless the open round's roster is fixed or the last endorsed round has receipts of that shard.
   In both exceptions an earlier window has ended, and the comparison with the shard exposes a later bootstrap.
3. A leader that has never rebooted waits if the shard has no directive, a task was published before its term, and no majority of the coordinator's processes has run since before the first task.

**Test.** `TestOutageOfABootstrappedShardExtendsItsWindow`, `TestNewLeaderWaitsForABootstrappedShard`, `TestBootstrappedShardGetsAWindowInEachTask` and `TestLaggingLeaderWaitsForAnEmptyShard` fail without the rules.
`TestFailoversAndNewDeploymentsDoNotWaitForReceipts` limits the cost. With real processes, the round is now refused in all four cases.

**Cost.** Until a shard has receipts in an endorsed round, or again after its loss, each election of a leader that has ever rebooted delays the roster by up to 60 to 150 s. More frequent elections hold that roster until they stop.
After a restart of a majority of the coordinator's processes, a shard that is added or bootstrapped again waits once, also without any reboot.

**Still open.** A leader that has never rebooted does not wait if an earlier leader has sent the first directive, or if it publishes the first task itself: `TestKnownIssueLaggingLeaderDoesNotWaitForABootstrappedShard`.
It sees the same as in a new deployment whose processes have restarted. A new leader does not wait if a lost task is published again after the shard has completed a round of an earlier one:
`TestKnownIssueNewLeaderDoesNotWaitForABootstrappedShard`. Waiting there would delay ordinary failovers in every task's first round. A complete fix stores the reboot in the log and tells the shard, which changes formats.
A window that outages split into short parts may also miss a meter that one uninterrupted window would reach; see [that issue](short-outages-hide-a-receipt.md).

**Later.** [Versions from the clock](../clock-numbering-on-servers.md) removed the known issue and its test.
