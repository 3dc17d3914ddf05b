# Frequent elections prolong a task's wait for receipts

**Finder.** An independent model that tested [the wait in every task](restart-skipped-task-wait.md). On a shard that had once rebooted, it killed the leader every 27 s.
The first round of a new task stayed in the roster phase for all 217 s. Before that fix, only the wait right after a reboot could be prolonged.
One that tested the core had the same result from a follower that rebooted every 45 s, because each rejoin forces an election.

**Cause.** A replica starts its window again whenever it stops serving, because a meter that tries at that moment returns only after a whole interval.

**Why it remains.** Adding up the periods of service would miss such a meter, and exempting new tasks would bring back a loss of receipted updates. The wait precedes any charge,
and ends once the shard has served for one window.

**Test.** `TestKnownIssueFrequentElectionsProlongTheWaitForReceipts`.

**Later.** [Versions from the clock](../clock-numbering-on-servers.md) removed the known issue and its test.
