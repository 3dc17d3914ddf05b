# A former leader truncated an append at its own first entry

**Found by** an independent model that read the replication's code. It was not shown on the real programs.

**Symptom.** If one append had a follower's own no-op and a command that it had forwarded, the follower dropped both, and the leader had to send them again. Nothing was lost.

**Cause.** A no-op names its leader's incarnation, so `restoreOwnCommands` took it for a canceled proposal.

**Fix.** Only commands are restored. This costs nothing.

**Test.** `TestOwnNoOpDoesNotTruncateAnAppend` in `internal/replica/core`.
