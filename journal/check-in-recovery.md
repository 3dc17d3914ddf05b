# Recovery of a check-in that has filled the network

## Problem

A meter has no feedback before its first packet, so the [spread](spread-arrivals.md) can exceed a weak network, and a meter without a task has no spread at all. [Deferrals](check-in-overload.md) cost five packets while the queue is short.
Above a second, Linux repeats a SYN every second, the server answers each and repeats its own answer, and the meter resets them all. A failed attempt then costs about 15 packets, and a single SYN up to 11.

## Decision

| Change | Reason |
|---|---|
| A meter without a task first sends one SYN. If that is unanswered, it waits for its ID over 12,000 seconds, modulo 100 s | IDs are unique, so that is a schedule for any fleet. A meter on an idle network does not wait, whatever its ID is |
| In a large fleet, the backoff grows to five spreads, and three of four attempts send one SYN | The retries must fit a network that the arrivals have filled |
| After congestion, returns for the key follow the missing check-ins, at the measured rate | They came at a constant rate, and took the network from the meters that had not checked in |

These are single runs of [the scaled model](../experiments/scaled-million/run.sh) on four cores. Those with † shared the cores with up to six others, which pushes a marginal case into the collapse.

| Check-in, s | Before | After |
|---|---|---|
| A million without a task † | 240, which is the window, without 2% of the meters. The queue was full for 75 s | 130. It was full for 20 s |
| 300,000 without a task | 60 | 40 |
| 300,000 at 46% of the network | 50 | 41 |
| At 33% | 92 | 86 |
| At 22% | 241 | 119 |
| At 33% † | Half of the meters after 400 s | 240, with 99% |
| At 22% † | An eighth after 240 s | 279, with the minimum roster, in a prototype |
| At 15% † | 4% after 120 s, when I stopped it | 279, with the minimum roster |

At 15%, the packets of the check-ins alone need 100 s. The first two attempts of each meter fill the queue for three minutes, and the backoff then leaves half of the network idle. No run continued into the uploads, which such a network cannot finish in the default window.

## What failed

| Option, at 15% | Result |
|---|---|
| The longer backoff alone | 4% after 230 s. With the changed returns too, a fifth after 400 s |
| Single SYNs with a backoff of two spreads | 4% after 140 s, because the server's repeated answers remain |
| A backoff of twice the elapsed time, or of at least three spreads | The queue drains after 100 to 140 s instead of 170. But an ordinary silent outage then keeps a fleet away two or three times as long |
| Returns for the key after the minimum roster, at their constant rate | They filled the network again at two thirds of the meters, and the round was abandoned |
| Deferred connections return at half the measured rate of deferrals | Half of the meters after 400 s, and no gain at 33% |

## Not built

| Option | Why not |
|---|---|
| The delay by ID before the first packet | It would end the saturation, but a pilot with serial numbers would wait up to 100 s for each new meter. It was [built later](bugs/new-meters-dialed-at-once.md) |
| The fleet's size in the credential | It changes a signed format, and does not help the meters that are enrolled |
| Dropping SYNs in a socket filter during congestion | An attempt would cost one packet, but the replica would look dead, and could not measure the queue |
| A faster spread for strong servers | Only a later round could know their capacity. At 15,000 a second, three Zen 3 servers were 25 to 33% idle, so a constant of 18,000 would save at most 0.45 s |
