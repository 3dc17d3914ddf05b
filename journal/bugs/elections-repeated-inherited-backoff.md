# Elections repeated a new leader's wait

**Finder.** An independent model that tested [that wait](new-leader-ignored-backoff.md). After an outage of 160 s, restarts of the shard's leader every 25 s held the uploads open for 136 s instead of 13.
Restarts of the coordinator's leader held them open for the whole fault.

**Cause.** The wait was added again after every outage of a shard, and each new leader starts its own.

**Fix.** A leader waits once. The second cause is still open, because a new leader has no record of how long its predecessor waited.
The wait is kept, because without it a single outage closes the uploads on charged meters.

**Test.** `TestElectionOfAShardDoesNotRepeatTheInheritedBackoff` and `TestKnownIssueEveryNewLeaderRepeatsTheBackoff`.

**Cost.** None.

**Later.** Keeping the round's clock in replicated state removed the known issue and its test.
