# Turns withdrew although their segment had time for them

**Found by** the lead developer, in `scenarios/narrowband.toml` at full size.

**How it showed.** 24.0% of the NB-IoT meters got a receipt, where 25% are required. Over two in five turns withdrew after their round key.

**Cause.** A segment carries 6 MB in the window, and the receipts' 16 keys, probes and uploads were 3.4 MB of that. Twelve withdrawn turns took 0.6 MB. Each turn's times were logged in scaled runs with the same segments.

- The probe's round trip of 2 s was multiplied with its bytes, which added 39 s to every estimate. Turns after second 200 were estimated at 1.5 to 2 times their real time, and their median upload ended 30 to 100 s before the window did.
- One measurement decided. A turn withdrew if its key or its probe met a busy moment, even with minutes left.
- A replica serves 6,000 active connections, and 20,000 LTE-M meters fill those for the first 100 s. The probe then includes its wait at the replica. With that limit scaled too, 34 of the first 112 turns withdrew from nearly idle segments, against 3 of 151.

**Fix.** The estimate omits the shortest TCP round trip that the meter has seen, up to 2 s. A turn that does not fit probes again after 45 s, as long as three times its rate would fit then.
It is still charged only if the whole upload fits the window at a measured rate.

**Options.** Cells have the receipts, and the turns that are charged without one, in `experiments/turns`. A failed replica restarts a third of the uploads.

| Rule | A failure at second 110, as in the scenario | At second 380 | Two channels, and 20% join without a turn | The same with a failure at second 380 |
|---|---|---|---|---|
| Before | 28.9%; 0.0% | 29.6%; 0.8% | 37.3%; 0.0% | 35.8%; 2.8% |
| The former speedup of 1.4 | 32.1%; 0.2% | 32.7%; 1.8% | 41.9%; 0.5% | 38.0%; 7.7% |
| Without the round trip | 31.6%; 0.0% | 32.3%; 1.2% | 40.5%; 0.0% | 37.9%; 4.7% |
| Repeated probes | 29.7%; 0.0% | 30.4%; 0.8% | 39.4%; 0.0% | 37.5%; 3.6% |
| **Both** | 32.6%; 0.0% | 33.0%; 1.6% | 42.5%; 0.1% | 39.6%; 5.6% |
| Both, and an overlap of 0.2 | 34.5%; 0.1% | 35.0%; 1.7% | 41.6%; 0.2% | 36.7%; 9.3% |

A variant of that model, which was not kept, gained nothing from a probe before the key, or from more turns. Subtracting an empty probe's time was not built: behind a shared queue, the difference is the segment's whole rate, and not the meter's share.

A second bug wasted bytes too. In all seven scaled runs that killed a shard's replica, 10 to 30 uploads later broke off together, once or twice, and started again elsewhere.
That has not recurred in two runs since [a restarted replica reports no link sample](restarted-replica-sampled-slow-meters.md). The earlier runs' logs were not kept, so this cause is inferred.

**Results.** These are single runs on four busy cores. With 4,900 parameters, the upload of 7,200 meters has the full size of 160 KB. The runs with 7,200 have 18 NB-IoT segments, and 900 active connections per replica.

| Scaled `narrowband.toml`: NB-IoT receipts; eligible meters charged without one; round | Before | This fix | Both fixes |
|---|---|---|---|
| 7,200 meters, 4,900 parameters | 26.5%; 0; 561 s | 29.9%; 1; 574 s, in a window that was 14 s shorter | **30.4%**; 1; 573 s |
| 7,200 meters, 4,000 parameters | 31.1%; 0; 587 s | 31.3%; **7**; 579 s, on starved cores and in a window that was 21 s shorter | |
| 3,600 meters with 24 such segments, 4,900 parameters | 30.7%; 0; 547 s | 33.4%; 2; 573 s | **33.8%**; 0; 559 s |

The seven and the two had all started again after such a break. With both fixes, one of about 850 charged turns got no receipt, dropouts aside, after its upload had failed twice.
An overlap of 0.2 gave 35.4% with 3,600 meters, and was rejected for the model's last column.

**Cost.** Each repeated probe has about 10 KB. More uploads run near the window's end, so [a replica's late failure](late-replica-failure-cuts-off-turns.md) cuts off about twice as many.

**Tests.** `TestMeterChargesOnlyIfItsUploadFitsTheOpenPhase`, whose cases with a long round trip, a queued probe and a slow key fail without the fix, and `TestMinRoundTripTimeExcludesIdleCalls`.
