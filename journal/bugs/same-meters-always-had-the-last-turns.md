# The same meters always had a segment's last turns

**Found by** an independent tester of the turns, with other segments than the scenarios have.

**How it showed.** In one simulated round with a window of 6 minutes, 144 of 435 meters on five kinds of narrowband links withdrew, uncharged. Most had the highest positions among their segments' turns.
Six of them had a position below 1/8, which was their lowest in any step, so they would never have had an earlier turn.

| Position | Receipts of turns, with 100 meters of 20 kbit/s per 100 kbit/s | With 15 meters of 12 kbit/s per 30 kbit/s |
|---|---|---|
| Below 3/32 | 34 of 34 | 13 of 14 |
| Up to 4/32 | 14 of 17 | 2 of 4 |
| Up to 5/32 | 10 of 15 | 2 of 8 |
| Up to 8/32 | 7 of 31 | 4 of 12 |

**Cause.** A position moved in steps of 3/8, so a meter had the same eight positions for ever. A segment with a fraction near 1/8 then gives its last turns to the same meters in every period, and a slow meter may never start early enough.

**Fix.** The offset within an eighth moves by the golden ratio once per period. Every meter still has a position below 1/8 once in any eight steps, and now has one below 1/16 in three periods. One round's positions remain
uniform, and those of steps 0 to 7 are unchanged, so meters of different releases can share a segment. A second hash for the order of the turns would have lost the bound.

**Test.** `TestEveryMeterHasAnEarlyTurnInThreePeriods`. The starvation follows from the one round and from the positions. A run of 24 rounds takes three hours, and was not made.

**Cost.** None.

**What failed.** A round with 220 meters per 100 kbit/s was to show a fraction near 1/8. Its bundle needed longer than the 480 s that the simulator allows before the round, so those meters missed the check-in, uncharged.
