# Checking the uplink before the charge

[One deadline for turns](deadline-of-turns.md) has since removed the speedup, and added a small send window.

## Problem

[Turns](narrowband-turns.md) were tuned on segments with one channel, where a late round key is slow because earlier turns are uploading. On real TCP with a channel per direction,
an independent tester saw 15 to 23 of about 31 charged meters get no receipt. The meters of a segment get equal shares, so an overfull one fails them all together.

## Options

`experiments/turns` now also has separate channels, and meters that measure an idle segment on the bundle and join without a turn. On real TCP, 3 to 20 of 40 did so after their start.
Each cell has the receipts over the eligible meters, and the turns that were charged without one.

| Overlap; spacing; speedup | Probe | One channel | With half of the coordinates | Two channels | The same, and 20% join without a turn |
|---|---|---|---|---|---|
| 0.25; 0.5; 1.6, the former rule | None | 41.4%; 1.3% | 52.1%; 0.5% | 43.3%; 2.3% | 28.7%; **45.7%** |
| The same | 8 KB | 36.3%; 0.3% | 44.4%; 0.1% | 42.4%; 1.4% | 34.8%; **27.2%** |
| 0.1; 1; 1.4 | None | 37.1%; 1.2% | 47.7%; 0.6% | 41.4%; 2.4% | 44.3%; **17.1%** |
| 0.1; 1; 1 | 8 KB | 29.9%; 0.0% | 39.3%; 0.0% | 34.2%; 0.0% | 37.3%; 0.0% |
| 0.1; 1; 1.4 | 4 KB | 31.1%; 0.1% | 41.2%; 0.0% | 35.1%; 0.1% | 39.8%; 0.2% |
| **0.1; 1; 1.4** | **8 KB** | 33.0%; 0.2% | 42.5%; 0.1% | 37.6%; 0.2% | 41.9%; 0.5% |
| 0.1; 1; 1.6 | 8 KB | 34.1%; 0.5% | 43.7%; 0.2% | 38.6%; 0.5% | 43.2%; 1.1% |

Neither change suffices alone. With half the spacing, most turns are still downloading their keys when the others measure the uplink, and the speedup assumes that earlier uploads are half done.
The probe's answer also has the current deadline; the key's header was up to 30 s old, which the former constants had absorbed.

These options were not built:

- **Counting failed attempts in the bundle's time.** After an outage, broadband meters would take themselves for slow.
- **An estimate from the bundle's share and the turn's position.** It cannot notice a segment that is overfull.
- **A small send buffer on slow links.** It might prevent the losses behind [TCP's pauses](bugs/tcp-pause-sealed-the-uploads.md).
- **Charging last.** A meter could send its ciphertext under a key of its own, and charge when it discloses that key. Only this removes the estimate, but it changes the proof and the replicas' transfers.

## Results

These are single runs on two busy cores. `narrowband.toml` with 2,667 online meters took 534 and 555 s. 39% and 33% of its NB-IoT meters got a receipt, and no eligible meter was charged without one.

| Real TCP, 100 kbit/s | Fixes of [stalled transfers](bugs/stalled-body-was-sent-again.md) | Receipts | Charged without one | The tester's count before |
|---|---|---|---|---|
| 40 meters, 6 min | None | 22 | 0 | 23 and 15 |
| | Status 429 | 23 | 3 | |
| | Both | 21 | 0 | |
| 67 meters, 8 min | Status 429 | 26 | 2 | 19 |
| 40 meters, and a machine killed after 100 s | Status 429 | 13 | **14** | 32 |
| 40 meters on one channel | Status 429 | 7 | **5** | 9 |

The former rule also had a run without any loss, and 9 receipts: 20 meters had joined without a turn, and withdrew together. The round of 67 meters took 590 s, of which 127 preceded the uploads.
The bold rows are open bugs. A killed replica's meters send everything again. On one channel, acknowledgments wait behind the meter's own bytes, and meters without a turn kept abandoning their connections after the 10 s of
[a charged session](sealing-on-the-roster.md). The probe was about 30% too optimistic behind the token buckets of these runs.

## Cost

A turn sends 8 KiB more, and more turns withdraw. In the model, a segment with one channel has 8 to 10 points fewer receipts, so half of the coordinates no longer reach the goal of 50%.
A charge cannot be refunded, whereas a withdrawn meter has another turn within eight steps. Servers must be upgraded first, because a slow meter sits a round out, uncharged, without the probe's route.
