# Silent faults sealed the uploads on charged meters

**Found by** independent testers of the clients' history and of storage, and a review of the load path.

**How it showed.** Up to 28% of a roster were charged without a receipt after a power cut of 30 s, a silent outage of 25 s, 10 s without the uplink, one dead machine with meters on 200 kbit/s,
two dead machines of five, or a pause of 4 s in the meters' process. The fault tests had sent resets.

**Cause.** The servers forgot a meter after 6 s, while its timeouts and backoff added up to over a minute. The seal ignored how much of the roster was missing.

**Fix.** [Sealing on the roster](../sealing-on-the-roster.md). The same faults now lose at most 0.2%.

**Test.** `TestAbsentMetersReturnBeforeTheSeal`, `TestNoObservationOrElectionShortensTheQuietPeriod`, `TestChargedSessionReachesAReplicaWithinMaxRetryGap`, `TestMaxSilenceLimitsTheTimeoutAndTheGrace`.

**Cost.** That entry has the idle times.
