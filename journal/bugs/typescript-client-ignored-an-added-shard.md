# The TypeScript client missed the round after `add-shard`

**Finder.** An independent model that tested the clients.

**How it showed.** A shard was added while five clients waited for the check-in. The three that belonged to the new shard got 421 and skipped the round, without a charge.

**Cause.** The client selected its shard from the idle announcement, and ignored the directory in the announcement of the check-in.

**Fix.** It selects the shard again from the latter.

**Test.** Without the fix, "the meter checks in at a shard that was added while it waited" ended by waiting for the next round. On a real cluster, all five clients now get their receipts.

**Cost.** None; the client sends no further request.
