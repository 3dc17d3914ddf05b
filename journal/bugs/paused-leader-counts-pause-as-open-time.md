# A pause of two machines got the round refused

**Finder.** An independent model that tested the core.

**Effect.** Two of three machines, one of them with the coordinator's leader, were paused during the uploads for longer than the upload window. The round was refused 0.3 s after
their return, with 100 of 340 receipts. All 340 meters had been charged.

**Cause.** The driver attributed the time since its last decision to the shards' last statuses, in which they were available. The whole pause counted toward the window and as a
stall. No other leader was elected, so a [check of the term](deposed-leader-ends-phase.md) does not help.

**Fix.** More than 4 s between two decisions count as an outage of the shards. The window does not run in that time, and the meters get their time to return. Starting a
new driver instead was rejected: it would count half of the window as used, and repeated pauses would keep erasing the observed period.

On the real programs, the same pause now ends with a published round and 340 receipts (one run before the fix, and one after).

**Cost.** If only the leader was paused, or one of its steps blocked for over 4 s, check-in or upload stays open for at least another 2 s plus a quarter of that time.

**Test.** `TestPauseOfTheLeaderEndsNoPhase`, in the case with too few receipts.
