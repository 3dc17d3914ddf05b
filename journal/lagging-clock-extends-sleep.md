# A replica's lagging clock made meters sleep through rounds

**Finder.** An independent model that tested the core.

**Effect.** One shard replica's wall clock was 50 minutes behind for 15 s before a round. 150 s after its correction, the round still waited for a third of the meters.

**Cause.** The outlook states the opening by the clock of the coordinator's leader, and the replica subtracts its own time. It told its meters to sleep for the difference, and nothing can wake a meter
without a connection.

**Fix, for round intervals of up to 90 s.** A replica sends no meter to sleep until its monotonic clock shows that the outlook is 90 s old. That never happens in a shorter interval, such as the default
of 10 s. On the real programs, the first case now publishes its round with all 300 meters (one run).

**Cost.** In each longer interval, a meter polls for 90 s before it sleeps, which costs about as much as one connection. A crowded server still defers its meters by up to two minutes if its clock is behind.

**Open, for longer intervals.** No message relates the two clocks: the outlook has no duration, a replica's status has only its uptime, and responses have no `Date` header. Limiting each sleep to the time waited
so far was considered. It would bound the delay by the interval, but cost several connections per meter and round. A full fix changes the peer protocol: the outlook carries the remaining duration, and the replica
adds it to its monotonic clock.

**Tests.** `TestReplicaWithALaggingClockSendsNoMeterToSleepInAShortInterval`, and `TestKnownIssueLaggingClockDelaysMetersAfterALongInterval` for the open part.
