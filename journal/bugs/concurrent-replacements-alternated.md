# Two concurrent replacements had no order

**Found by** the author of [the earlier fix](correction-undone-by-retries.md), which left a window of a quarter of a second.

**Cause.** A replica sends an open request to the leader at every tick, and the leader could not tell that from a correction. Two open requests with different old IDs therefore alternated, and the new replica could remove either member.

**Fix.** A request carries the membership's version at its start, and supersedes only a replacement that was pending then. Any other conflicting request is refused, and names the pending one.

**Cost.** Eight bytes in that message of replication version 6. A command that repeats its request after a lost connection starts a new one, which the command's own check of the status still covers.

**Test.** `TestOpenRequestNeverUndoesAReplacementThatBeganAfterIt`.
