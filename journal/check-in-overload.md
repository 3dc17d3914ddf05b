# A check-in that survives arrivals above its capacity

## Problem

Check-in took 5 s of the reference round, 52 s for 300,000 meters and 182 s for a million. The [spread](spread-arrivals.md) assumed only 6,000 arrivals a second, because
12,000 had collapsed on slower servers, and the stall after it took a tenth of the phase's age. A meter cannot know the servers' capacity before it connects, so a higher rate had to be safe when it is wrong.

## The model

[experiments/scaled-million](../experiments/scaled-million/run.sh) now passes the meters' traffic through a queue of several seconds, in which a packet costs as much as 5,000 bytes. Its earlier policer had no queue, and hid the collapse.
The capacity of 100% is 120,000 packets or 600 MB a second per server. The runs are single ones of a fortieth of `fleet.toml`, on four cores of a busy machine, and up to three ran side by side.

Packet traces showed the mechanism. A deferral before TLS cost 7 or 8 packets, against 14 for a whole check-in, and deferred meters returned while the spread still brought new ones.
Once the round trip exceeded 1 s, both kernels repeated their SYNs, a deferral cost 10 to 12 packets, and the queue never drained.

## Decision

| Change | Gain |
|---|---|
| The last response shares its packet with the FIN, and the meter answers with a reset | A deferral takes 5 packets, and a check-in 12. With the bundle in the announcement, 10 |
| A connection that is deferred during check-in returns after the spread | With the row above, the whole spread is stable at 46% of the capacity |
| After 32 TCP handshakes in a row of 250 ms or more, a replica defers all but 250 connections a second | The queue falls from 1,100 packets to 350 |
| A held request for the key no longer ends after 30 s while check-ins are due | No burst of 42,000 polls. With the row above, no collapse after the spread |
| Deferred connections return at 2,000 a second per replica or more | A million without a task: 181 s, instead of 14,267 of 24,517 meters after 205 s |
| The check-in of a large roster parks 11,000 connections instead of 14,000 | With a tenth of the meters on links that need 9 s for the bundle, 36 s instead of 42, and 8,900 connections instead of 12,500 |

The handshake's round trip comes from the kernel, at the accept. One fast handshake resets the count. The 250 ms were absolute at first, and now count from a [baseline](#slow-fleets).
The rule does not apply during the uploads, which fill the queue themselves.

| Check-in of 300,000 meters, s, at a capacity of | 100% | 61% | 46% | 33% | 22% | 15% |
|---|---|---|---|---|---|---|
| Before, at 6,000 a second | 52 on three servers | | 57 | Collapse | | |
| Before, at 12,000 a second | | | Collapse | | | |
| The first two changes | 26 | | Collapse after 30 s | | | |
| The first three | | | Collapse after 30 s in one run | | | |
| The first four | | | 66 | 104 | | |
| Also the bundle in the announcement | | 26 | 50 | | | |
| The first five, with that bundle | 25 | | | | 194 | Collapse |
| All | | 26 | 48 | 89 | | |

Every check-in that ended had the whole roster, within three meters. By calculation, below 17% the network cannot carry the deferrals of 12,000 arrivals a second.
Without a task, 300,000 meters that start at once took 65 s, and saturated the network for 12 s. A million saturated it for 60 s.

On three servers without AVX-512, the first four changes took `fleet.toml`'s check-in to 41.8 s without a dropped packet. One of the twelve load machines was starved, and its meters needed 5 s between the bundle and the check-in.
They filled the 3,000 connections that parked meters leave, so the replicas deferred a third of the fleet with their cores 60% busy. That led to the last change.
With it, and on other machines with AVX-512, check-in took 26.3 s for 300,000 meters and 4.5 s for the reference round, in one run each. The scaled million's took 85 s.

Those servers sustained 3,300 to 4,200 uploads a second, and the slower ones 3,100. `plan` keeps its 3,400, a tenth below the middle of the first range. With 3,100 it would ask for six servers for a million.

## Slow fleets

With an absolute threshold, a fleet on satellite links looked congested, and a replica admitted 305 of 4,000 handshakes of 600 ms in a second. It now admits all of them, in a test that supplies the round trips.
The kernel here has no `netem`, so no run had such links below TCP.

The threshold now counts from a baseline, the median of a batch of 128 handshakes. A batch replaces the baseline until the arrivals have exceeded 250 a second by one batch, so the last such batch is the start of the burst:
it consists of the fleet, and precedes the queue. Later batches only lower the baseline. A minimum over time would have been that of the health checks, and a moving average would have followed a queue that lasts for minutes.
A slow flood no longer competes with slow meters, because handshakes near the baseline are always admitted.

| Check-in of 300,000 meters, s | At 33% | At 22% | Without a task, at 100% |
|---|---|---|---|
| Absolute threshold | 89, from above | 203, 241, and four collapses | 98 |
| Baseline | 91 | 194, seven collapses, and two stable runs that I stopped early | 45 |
| Baseline, rounded down to 50 ms | 95 | 189, 192, 203 | |

The row of 22% is marginal with either rule. The runs shared four busy cores, and the last three had the least competition, so they show no gain over the absolute threshold.
The unrounded baseline included up to 20 ms of the batch's own queue, and three of its collapses began after 15 s or more, which none did before. With the rounding, a fast fleet has exactly the former threshold.

Two cases remain. Over 64 fast handshakes in one batch lower a slow fleet's baseline until the burst ends. A replica that starts behind a standing queue takes that for its baseline until the queue drains,
so handshakes of a second [count as delayed anyway](review-of-the-round-flow.md#the-last-changes-to-closing-redials-and-turns). The table predates that limit.
From a replica's second round on, [the fleet's distance](bugs/distant-fleet-looked-congested.md) keeps both from deferring a slow fleet.

## Closing after the spread

Meters that a lost SYN or a backoff has delayed are not pending. But their arrivals are as evenly spread as the others', so they continue without a gap after the spread's end, and a short period measures their rate.
Check-in therefore also closes after a quarter of its period with a quarter of its count. That saves 0.75 s of the reference round, 1.8 s for 300,000 meters and 6 s for a million, by calculation.

My first condition was an age below twice the spread. That would have lost 3% of a fleet whose spread is shorter than the second after which a SYN is repeated, so the spread must now be at least twice the period.
With 10% loss at one server and 2,000 meters in a spread of 2.7 s, two runs gave every eligible meter a receipt.

A replica with 15% fewer bundle requests than the others holds check-in open for 8 s, as meters may be waiting for it. A slow replica that defers meters to the others has that deficit too, so its deferred connections now count.

## What was not built

- **Holding all connections.** The hosts allow 20,000 descriptors per process. A killed replica's 100,000 meters would also reconnect together.
- **A backoff that keeps doubling up to 4 minutes,** instead of stopping at 30 s or the spread. By calculation it would end the collapse at 15%, where the uploads could not finish in their window anyway.
  But a full network looks like a silent outage, after which the fleet would stay away for as long again.
- **Return times for the key that allow for the overload.** The first meters get theirs before the overload shows, return during check-in, and are deferred again. That costs an estimated 10 of the 48 s at 46%.
  Giving the first meters the last times would avoid it, but leaves the servers idle if the roster is smaller than the task assumes.
