# A flood of connections held check-in and upload open

**Finder.** A model that worked on the project. The manual stated it as a limit.

**Cause.** A connection is deferred before its handshake, and each counted as a meter that the phase had to wait for until its window ended.

**Fix.** During uploads, the count is capped by the meters without a receipt. A phase that has enough meters ignores it once arrivals have stalled for
132 s, which covers the longest return time. A shorter bound would close a phase on honest meters before they may return.
A phase with too few meters still waits, or a flood could get a charged round refused. The cost is that a meter which a flood keeps out for those 132 s misses the round.

| Phase under a constant flood, in the planner's test | Before | After |
|---|---|---|
| Check-in | 240 s | 132 s |
| Upload with 3% missing | 300 s | 132 s |
| Upload with one of 1,000 missing | 300 s | 1 s |

**Test.** `TestDeferredConnectionsDelayAPhaseForABoundedTime`.
