# Correcting the old ID removed the last replica that meters know

**Finder.** An independent model that tested the fixes of the operator's tools. It began to replace replica 4, and corrected that to replica 3, the last in the lease. The command succeeded.

**Cause.** Both guards accepted any pending replacement with the same new ID.

**Fix.** They also require the same old ID.

**Test.** `TestLastKnownReplicaIsKeptWhileItRuns` and `TestLeaseGuardTakesTheMembershipFromTheFurthestReplica`.

**Cost.** None.
