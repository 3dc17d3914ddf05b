# Phases closed on online meters

**Finder.** Independent models that checked the promises under faults. Rounds gave receipts to as few as 0.91 of the eligible meters, where 0.98
are required, and uploads closed on meters that had already spent privacy budget.

**Cause.** The rules took up to 3.5% of missing meters for dropouts, and closed 1 s after the last arrival. Uploads also closed on 3% that were
still transmitting. Check-in knew nothing of meters that had not fetched the bundle yet, such as those that were rebooting.

**Fix.** The 2% are divided: 0.25% may be missing from each phase, and 1.5% may be transmitting. With more missing, arrivals must have stalled for
a straggler period, which reaches 12 s at 0.9%. Check-in also expects the previous round's roster. The straggler period replaces the wait of 12 s
after a fault. No rule can tell a dropout from a meter that is silent for longer, and the first round of a cluster has no roster to expect.
A limit of 1% on transmitting meters was not chosen: `uneven.toml` has that many weak uplinks, which would hold its rounds for the whole window.

**Cost.** A round without dropouts pays nothing. These are single runs of 20 rounds of `random_faults.toml`, which has 2% dropouts and 2% of meters
without readings. They ran at the same time on one overloaded machine.

| Rules | Seed | Median round, s | Lowest receipt fraction |
|---|---|---|---|
| Before | 702 | 21.2 | 0.971 |
| After | 702 | 33.8 | 1.000 |
| After | 1956 | 33.7 | 1.000 |

In virtual time, uploads of 300,000 meters that end abruptly after 100 s with 3% missing close after 112 s instead of 101 s. If 1.5% to 3% of a
fleet have weak uplinks, the phase now lasts until they finish or its window ends.

**Test.** `TestPhasesWaitForDelayedMeters`. `random_faults.toml` now has `min_receipt_fraction = 0.98`.
