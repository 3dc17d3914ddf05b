# Turns were charged on a full uplink

**Found by** an independent tester of the core, on real TCP links.

**How it showed.** 40 meters shared 100 kbit/s in each direction. About 31 were charged, none withdrew, and 15 to 23 got no receipt.

**Cause.** The only check before the charge was the key's download. The simulator's segments have one channel, but with two the downlink is idle when the uplink is full.
Meters that had measured an idle segment on their first bundle added to the load.

**Fix and cost.** [Checking the uplink before the charge](../uplink-probe.md).

**Test.** `TestMeterChargesOnlyIfItsUploadFitsTheOpenPhase`.
