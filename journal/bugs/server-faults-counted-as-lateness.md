# A server's faults counted toward a meter's lateness

**Found by** an independent tester of silent faults, as a lead.

**How it showed.** In a unit test, a meter that lost its uploads to killed replicas stayed out for a day, like one with a [slow uplink](slow-uplink-in-short-rounds.md).

**Cause.** Every upload that missed an early seal counted as late. A sign of an outage only halved its weight.

**Fix.** An upload does not count if a connection was refused during it, which no slow link causes. A silent fault still counts half, because a very slow link times out alike. It needs up to four lost uploads in a row, and
since [the seal waits for absent meters](../sealing-on-the-roster.md), an ordinary fault loses at most 0.5% of them.

[A later fix](silent-faults-kept-a-meter-out.md) shortened that exclusion.

**Cost.** While a replica is down, a slow meter that tries it can pay for another round before it stays out.

**Test.** `TestOnlyRepeatedLatenessKeepsAMeterOut`, whose case of killed replicas fails without the fix.
