# A floor under the link's windows

## Problem

[The windows](link-congestion.md) followed only probes between the replicas, and those cannot tell whose traffic has delayed or displaced them.

- A policer drops packets without a queue, like a lossy link, so it was ignored. Behind one, or behind a queue of 3 ms, the round collapsed.
- Any foreign queue held a replica at 10 Mbit/s. That was no corner case. On three servers of 1,000 Mbit/s, one was killed, and a survivor then received 3 MB/s for 8 s while the other's link was full.
  Its only remaining probes went to that congested peer. The meters' times fit that cause, but the windows had no trace.
- No probe passes a bottleneck that only the meters share, such as the uplink of a site with all three servers.

## Method

[narrow_links.py](../tools/stress/narrow_links.py) has the topology: three namespaces behind 40 Mbit/s per direction, 3,000 meters, BBR and an MTU of 1,500. Times run from the opening of the uploads to the result, and the bytes alone need 34.5 s.
A copy of it added a bulk TCP flow into each machine, or direct links between the machines. Each figure is one run on six cores, beside one or two other runs, and some precede the last changes. A fluid model with three seeds per cell compared the rules' constants.

## Options

The aim was one signal for all three cases: raise the limit while the goodput rises with it. [Two such controllers](../experiments/goodput-windows) failed on slow fleets.

| Option | Policer | Fleet on 100 kbit/s | Foreign flow, fleet on 2 Mbit/s |
|---|---|---|---|
| Probes alone | No result in 100 s, 8 elections | 78 s | No result in 100 s |
| Ignore the probes while a regression of goodput on count has an elasticity above 0.5 | 41 s for half the meters, one election | **No result in 138 s** | 91 s |
| A minimum count, from the elasticity between two intervals | 19 s at 100 Mbit/s, against 43 | **100 s, 4 elections** | **No result in 80 s** at 100 Mbit/s |
| A minimum rate of 60% of the peak goodput, and a search at that rate | 55 to 63 s | 63 to 66 s | 41 and 45 s at 100 Mbit/s |

The regression was fooled by idle intervals, which make any link look elastic. The comparison of intervals was noise: when a tenth of the meters are fast, each of them adds as many bytes to an interval as 20 slow ones.
Its errors also had unequal costs. A count that is too high cannot be taken back for the 12 s of a slow transfer, and the model's link was then overloaded 1.6 times for 40% of the time, against 20% or less without it.

## Decision

The probes still decide, and any lost probe now counts. The goodput only limits the damage of a wrong report.

- **The floor is a rate.** Admissions at 60% of what the link has just carried cannot overload it, whatever the meters' speed. If that rate is not delivered for 1 s, the peak is forgotten.
- **A search finds a higher peak.** After 2 s of congestion at the floor, the count rises by 40% per step while the goodput rises by 15%. Congestion that the transfers cause has ended by then.
- **The uploads are probes too.** If over half of them have a hole in their first ten packets, the inbound direction is congested. Later packets would not do, because most uploads overflow the queue of their own link.
- **One transfer has at most 416 KiB in flight.** On three servers of 100 Mbit/s, the first few deals stopped the heartbeats for 3 s, apparently with megabytes each. With Reno, the longest queue here fell from 709 to 439 ms.
- A window counts as saturated for 10 s instead of 3. Batches had returned to 0.2 s between two decreases. With the floor, the slow fleet's inbound bytes fell by a sixth.

The model found three faults of the floor's first version. A cap of 1.25 times the latest goodput kept admitting too much after the link had shrunk. The first interval of a step measured only its fast transfers.
A failed step could be followed by another from the raised count, without end.

## Results

Unless stated, no run had an election that a kill does not explain, or a degraded member, and at least 99.7% of the meters got a receipt.

| Case | Before | Now |
|---|---|---|
| A queue of 100 ms; the same with Reno | 53 s | 46; 47 s |
| A queue of 15 ms | 56 and 66 s | 46 and 50 s |
| A queue of 3 ms | No result in 100 s | 62 s |
| A policer with a bucket of 50 ms | No result in 100 s | 55 and 55 s, with **4 elections and 1** |
| The shard's leader is killed after 15 s | 55 s | 58 s |
| Fleets on 100 kbit/s; on 2 Mbit/s | 78; 68 s | 63 to 65; 64 s |
| A foreign flow at 100 Mbit/s | Not run; none in 100 s at 40 | 41 s, of which the bytes need 14 |
| Only the meters pass the bottleneck: 3,000 fast ones; 9,000 on 2 Mbit/s | 44; 234 s | 38; 130 s, of which the bytes need 97 |
| The whole round at 100 Mbit/s | 74 and 84 s | 51 and 58 s, mostly because the shares left the log |
| No limit, the whole round, three alternating runs around the floor alone | 18.7, 18.2 and 17.1 s | 17.7, 16.2 and 18.0 s |

The meters' processor time limits the last row, so it would hide a small cost at a saturated server. In the model, a window behind a permanent foreign queue uses 50 to 90% of the link, against 3 to 30% for slow fleets before. Their first minute is worse, because the search starts at 10 Mbit/s.

## A network that is short of packets

[The scaled model](../experiments/scaled-million/run.sh) ran a fortieth of 300,000 meters at a third of the reference network, with a kill at half of the receipts. It had left under 1% with a receipt before the windows.
Its queue holds seconds, and normally only the meters pass it. With `SHARED_QUEUE=1` the replicas do too, and the rate was raised from 120 to 200 Mbit/s for their unscaled traffic. These are single runs.

| Build | Only the meters pass the queue | The replicas pass it too |
|---|---|---|
| The windows, before [the single SYNs](check-in-recovery.md) | 3% had a receipt after 150 s of uploads | |
| Also deferring connections during the uploads, which was dropped | 8% after 110 s | 49% after 180 s, with two losses of the leader |
| With the single SYNs | A collapse for 100 s, then 35 uploads a second | 27 a second up to 65%, then no leader for 160 s, when I stopped |
| Also backing off to the spread after 503 from every replica | The same, and **published after 470 s** with 97% of the roster | 29 a second up to 45%, then no leader for 10 s, for 110 s, and again |

The windows thus carry the uploads, but the bug is not closed. Packet counts in each collapse showed almost no upload: SYNs, their repeated answers and resets took 36 to 86% of the capacity, and handshakes that ended in 503 much of the rest.
The last change removes those handshakes, but these runs show no clear gain from it. The meters that dial were not traced by state.

Two tests keep these collapses in view, with the real sessions and a 200th of 300,000 meters in virtual time. Their queue holds 7 s, both kernels repeat their packets, and a meter is done after one TCP handshake
and the packets of a deferral. No answer of the server costs less.

| The shard's packets a second | 90,000 or 60,000 | 54,000 | 45,000 | 120,000 | 120,000, after 10 s of transfers at that rate |
|---|---|---|---|---|---|
| Time for which the queue exceeds 1 s | 0 | 80 s | 134 s | 0 | 66 s |

A third test runs the real window behind a model of a policer and of Reno. At round trips of 0.5, 1 and 10 ms, 43, 15 and 10% of the packets are dropped. The window admits at least one transfer, and does not pace it.

## Limits

- A fleet whose meters all lose 7% of their packets, or replicas whose paths all lose some, look congested. They get the floor and its search, which is about two thirds of the link.
- A fast meter next to the server overflows a short queue or a policer by itself, so a fifth of the packets are still dropped there, and a leader can be lost.
- Downloads are not limited by a bottleneck that only the meters pass, and uploads only once its queue overflows.
- A charged meter's retries cannot slow down much. One silence, two dials and three backoffs already fill `MaxRetryGap`, and the sealing rule needs that bound. The paced round keys bound the number of charged meters instead, and the others back off to the fleet's spread.
