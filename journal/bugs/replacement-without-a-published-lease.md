# `replace-replica` removed the last replica in the published lease

**Found by** the model that wrote [the check for sleeping meters](replacement-while-meters-sleep.md), which named it as a limit. A test has reproduced it.

**How it showed.** All three replicas of a shard were replaced before the lease with their addresses was published. Every command succeeded, and the group had no address that meters may dial.
If the coordinator moves in the same way, they cannot fetch that lease either.

**Cause.** Only `status` compared the members with the lease.

**Fix.** The command refuses to remove a serving replica if the published lease lists no other running replica of its group, and names the commands that add them. A replica that is down is still always replaced.

**Test.** `TestLastReplicaInTheLeaseIsReplacedOnlyAfterANewLease` fails without the fix.

**Cost.** One status request while the lease lacks an address. A fleet that has all new addresses in `--server` needs the new lease too, unless its lease lists none of the group.

**Remaining.** No log records when a lease was published. If that was later than the manual's steps say, the operator has to wait three hours for sleeping meters. The refusal and the manual say so.
