# A replica's lagging clock made meters sleep through rounds

**Finder.** An independent model that tested the core.

**Effect.** One shard replica's wall clock was 50 minutes behind for 15 s before a round. 150 s after its correction, the round still waited for a third of the meters.

**Cause.** The outlook states the opening by the clock of the coordinator's leader, and the replica subtracts its own time. It told its meters to sleep for the difference, and nothing can wake a meter
without a connection.

**First fix, for round intervals of up to 90 s.** A replica sent no meter to sleep until its monotonic clock showed that the outlook was 90 s old. That cost each meter 90 s of polls in
every longer interval, and left the delay of 50 minutes in those. Limiting each sleep to the time waited so far was considered. It would bound the delay by the interval, but cost
several connections per meter and round.

**Fix.** The outlook carries the remaining duration, and the replica adds it to its monotonic clock. It reports what remains, and the coordinator sends the outlook again if that
differs by over 4 s, as after a request that a paused process read late. The 90 s rule is deleted.

**Test.** `TestReplicaWithALaggingClockDelaysNoMeter`.
