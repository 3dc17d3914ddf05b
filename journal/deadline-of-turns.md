# One deadline for turns

## Problem

A round with turns must end within ten minutes, and a charged meter should get its receipt. [The former rule](bugs/turns-had-no-deadline.md) met neither.

## Decision

The coordinator waits for charged turns until 30 s before the round's limit, and then seals. The time between the window's end and that deadline is the reserve for a link that slows down.

The deadline ignores only the receipts of turns. If it applied to all meters, one stolen key that claims a turn could cut off thousands that queue at a saturated server. A turn's upload raises the receipts and lowers the
pending turns, so their sum counts the other meters' uploads, and no message changes.
Its first version sealed at the window's end on a meter that was still sending, because a charged meter counted only within 6 s of its last byte. A turn now counts for two minutes.

The meter's side is to charge only if the whole upload fits the window at the rate of its probe. With equal shares, the earlier turns then fit too, because they have less left at the same rate. The former speedup of 1.4 had spent the
reserve in advance. Announcing the deadline itself was rejected for the same reason, and because meters of release 39375743 would apply their speedup of 1.6 to it.

| Model with 300 segments: receipts; turns charged without one | One channel | Two channels, and 20% join without a turn | The same, and a third restart at second 200 | At second 380 |
|---|---|---|---|---|
| A speedup of 1.4 | 33.0%; 0.2% | 42.2%; 0.7% | 38.6%; 2.4% | 38.4%; 6.1% |
| No speedup, but the meter counts on the twelfth | 33.1%; 0.1% | 41.2%; 0.0% | 37.7%; 0.4% | 38.4%; 3.8% |
| **No speedup** | 29.9%; 0.0% | 37.7%; 0.0% | 35.1%; 0.1% | 35.9%; 2.5% |

That is `experiments/turns` with two additions that were not kept: the restarts, and the later deadline. [Charging last](review-of-limits.md#a-link-that-slows-down-after-the-charge) was not built.

## A small send window

On one shared channel, the meters' records showed another cause. TCP filled each meter's queue of 30 KB at once, which at its share held two minutes. The meter abandoned its connection for lack of acknowledgments, could not open
another until the queue had drained, and often started again at another replica. [Keeping connection attempts running](bugs/charged-meter-behind-a-long-queue.md) does not bridge that.

The ciphertext now keeps 2 s and one handshake of its measured rate in flight, and at least 4 KiB. No meter then abandoned a connection. The meter polls its send queue every 20 ms, because `SO_SNDBUF` does not bound a single large write.
Above 32 KiB there is no window, so fast links are unchanged. The window is fixed for an upload, so a link that becomes faster is used only up to the window per round trip.

## Results

These are single runs on real TCP with 400 broadband meters, and a segment of 100 kbit/s without propagation delay. Cells have the segment's receipts, and its meters that were charged without one.

| Changes so far | 40 meters, 6 min, one channel | Two channels, and a machine killed after 100 s | The same with 67 meters and 8 min |
|---|---|---|---|
| None | 3; **6** | 15; **11** | |
| The deadline | | 20; 1 | |
| No speedup | | 18; 1 | 25; 0 |
| Kept connection attempts | 9; 3 | | |
| The send window | 14; 0 | 23; 0 | |
| The same with at least 8 KiB, not kept | 11; 0 | | |
| **Two minutes for a paused turn** | 16; 0 | | 28; 0 |

The rounds of 67 meters took 548 and 512 s. With 40 meters on 280 kbit/s and no turns, all got a receipt.

| The simulator, single runs on five busy cores | Round, s | Receipts of NB-IoT | Eligible meters charged without a receipt |
|---|---|---|---|
| `narrowband.toml` with 2,667 meters: without the speedup; with all changes | 537; 523 | 31%; 34% | 0; 0 |
| Three rounds of `narrowband_turns.toml` | 454, 377 and 378 | 38, 40 and 38% | 0 |
| `field.toml` with 3,000 meters | 315 | 0 | 0 |
| `uneven.toml` with 2,400 and 3,000 meters, second round | 111 | | 13, all on uplinks of 4 kbit/s; 17 in the first round |

The simulated links have no send queue, so these runs do not test the window. More turns withdraw than with the earliest rules: after three rounds, 13 of 120 meters had no receipt yet.

At full size on 32 cores, `narrowband.toml` **missed its limit**: 24.0% of the 3,941 eligible NB-IoT meters got a receipt, where 25% are required. The round took 572 s, of which check-in had 42, and one eligible meter was charged without a receipt.
The model had predicted that removing the speedup costs three points, but the earlier rules did not run at this size beside it. The change stays, because a meter without a turn spends no budget.
[Better probes](bugs/turns-withdrew-from-idle-segments.md) have since regained those points.
