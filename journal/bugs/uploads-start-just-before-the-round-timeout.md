# Meters are charged just before the round timeout

**Finder.** An independent model that tested the core stopped a shard before the uploads, and started it 18 s before the round timeout.
222 of 320 meters were charged, and the round was abandoned.

**Cause.** The announced upload time ignores the round timeout. A replica does not know the round's age.

**Fix.** None was attempted. The directive derives from the replicated state, so a remaining time needs a new command or a new field. The coordinator
could abandon such a round early, but it does not know how long the fleet needs, or whether the unreachable shard already holds enough receipts.
That would discard rounds that are published today.

**Test.** `TestKnownIssueUploadsStartJustBeforeTheRoundTimeout`.
