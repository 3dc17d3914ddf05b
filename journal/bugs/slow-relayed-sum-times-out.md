# A slow relayed sum times out

**Finder.** An independent model that tested the fixes of the core cut a shard's links to the coordinator's leader, while a sum took 3 s on the
other links. Both rounds stayed in the seal until the repair.

**Cause.** `Client.Forward` reads the whole response before the relay sends anything, and the leader gives up after 2 s of silence.

**Fix.** None. It needs two faults at once, and streaming would change how every relayed request reports its errors.

**Test.** `TestKnownIssueSlowRelayedSumTimesOut`.
