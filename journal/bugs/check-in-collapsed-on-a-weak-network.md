# Check-in never recovered on a network that could not defer its arrivals

**Found by** the scaled model of 300,000 meters, and listed as an open bug.

**How it showed.** With 15 or 22% of the reference network, the queue stayed 15 to 25 s long for the whole run, and at most an eighth of the meters checked in.

**Cause.** A meter's backoff ended at 30 s, and each attempt lasted up to 32 s with nine SYNs, so the retries alone exceeded the network. Once meters did get through, those that had checked in returned for the key
at a constant 2,000 a second per replica, because the meters in their backoff were taken for finished.

**Fix.** In a fleet above about 80,000 per shard, the backoff grows to five spreads, and three of four attempts send one SYN. After congestion, a replica schedules the returns for the key behind the missing check-ins, at its measured rate.
[The journal](../check-in-recovery.md) has the measurements.

**Tests.** `TestLargeFleetRedialsRarelyAndWithSingleSYNs` and `TestKeyReturnsFollowTheRateOfACongestedCheckIn`.

**Cost.** After a silent outage of over 30 s, such a fleet returns within 1.5 times the outage, up to 7.5 spreads, instead of within 45 s. A phase holds for that long.
