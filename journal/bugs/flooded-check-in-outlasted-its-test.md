# A flooded check-in outlasted its test on an overloaded machine

The cause is not established.

**Found by** a CI run beside two rounds of 40,000 meters and two upgrades with real meters, at a load average of about 300 on 32 cores.

**How it showed.** `TestMisbehavingMetersDoNotStarveTheRound` reached its timeout of eight minutes. All 600 meters had checked in, and the coordinator still waited for 12 pending connections of the flood.
The test passed in the CI runs before and after it, beside less load.

**Cause.** The servers' logs were not kept. Unsigned connections hold a check-in until its arrivals have stalled for 132 s, and neither that time nor its window counts outages.
A starved machine may have caused such outages, or may have delayed the round's opening.

**Fix.** None. The test is unchanged.
