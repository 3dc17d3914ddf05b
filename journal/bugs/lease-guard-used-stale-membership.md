# The guard for the last leased replica used a stale membership

**Finder.** An independent model that tested [the fix for unready replicas](unready-replica-skipped-guards.md). That replica was still removed while it was cut off from the coordinator or had an empty disk.
Conversely, repeating a pending replacement was refused while it was cut off.

**Cause.** The guard took the membership from the old replica, and its liveness from the coordinator's report.

**Fix.** It asks every replica directly, and uses the membership with the highest commit index. Another replica counts only if it serves; a first version also accepted a partitioned one.

**Test.** `TestLeaseGuardTakesTheMembershipFromTheFurthestReplica`.

**Cost.** While the lease lacks an address, any silent replica of the group delays the command by up to 5 s.
