# An unready replica was replaced although meters knew no other

**Finder.** An independent model that tested the fixes of the operator's tools. `replace-replica` removed that replica during a partition of 4 s, or just after its restart.

**Cause.** Both guards took a replica that does not serve for one that is down.

**Fix.** A replica counts as running if it answers.

**Test.** `TestLastKnownReplicaIsKeptWhileItRuns` and `TestLeaseGuardTakesTheMembershipFromTheFurthestReplica`.

**Cost.** Such a replica that never becomes ready must be stopped before its replacement.
