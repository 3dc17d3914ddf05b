# Closing phases on each meter's own evidence

## Problem

The [earlier rules](closing-rules.md) knew how many meters were missing, but not since when. Every wait therefore began at the fleet's last arrival. Once
[phases had closed on online meters](bugs/phases-closed-on-online-meters.md), those waits grew to 12 s per phase, and the reference round idled for 22 of its 47 s.
Each fault had also gained a period of its own, and repeated faults could renew those periods without limit, or use up the time for the decryption.

## Decision

A replica knows when each connection last moved a byte, so each meter gets its own timeout, which overlaps with the rest of the phase.
[architecture.md](../docs/architecture.md#when-a-phase-closes) has the rules. The quiet, straggler and finishing periods, the inherited backoff and the wait for retransmissions are gone.

The phase's age and the time in which meters may still back off are replicated. An outage adds to that time, so an election costs only its own length. The round timeout excludes outages, and restarts
with the uploads and the seal. Refunding the charge of a failed round was rejected: an abort needs 60 live key holders, and charged rounds fail mainly because those are missing.

## Measurements

These are single runs on four cores of a busy machine, so only the idle times and the fractions are informative. `reference.toml` was reduced to 4,000 meters.

| Rules | Round, s | Idle, s | Idle with silent dropouts, s |
|---|---|---|---|
| Earlier rules, with the replicated clock | 66.8 | 23.4 | |
| A timeout of 8 s per meter | 33.0 | 1.5 | 7.2 |
| A timeout of 6 s, and the meter's own allowance | | | 5.2 |

With 40,000 meters on three servers and the 8 s, two rounds idled for 0.5 and 0.6 s, with receipt fractions of 0.998 and 0.997. The phases between check-in and upload then took 0.6 s, and those after the
uploads 1.1 s with 30 key holders lost, so no other timer was worth removing. With 300,000 meters the round idled for 5.0 of 207 s.

The lowest receipt fraction in 51 rounds of the fault scenarios, 12 of them with random faults, was 0.995.

## What was tried

**A stall of 0.3% in check-in** was the first choice. `uneven.toml`, reduced to 2,400 meters, then gave receipts to 0.974: its log-normal arrivals have a long tail, and a meter that has not connected is not pending.
A period of a fifth of the age instead of a tenth cuts the tail to 0.4% by calculation, but adds a quarter to every check-in that ends abruptly. A limit of 0.2% costs nothing there, and gave 0.984 and 0.987. A lower one
would let steady churn hold check-in open.

**One allowance for every round key.** Buffers hide a slow download, and without an allowance of 1 s per 2 KiB, 5% of meters on 24 kbit/s were cut off. But each silent dropout during that download then stays pending for about
30 s, and 1.5% of them hold the phase that long. A meter now asks for less if its link and its processor are fast. The link's rate alone would not do, because a processor that is 500 times slower than a server's needs 7 s to check the key.

**Silent dropouts** cannot be told from meters whose packets are being lost, so each phase waits for them once. The timeout is the meter's own 4 s, plus 2 s to reconnect. Only a held poll needs 8 s, which
therefore applies to a whole replica that is silent. The shorter a phase is, the less of that wait overlaps with it.

**Acknowledgments** count for 32 s after the last write. Without that limit, a download on a congested narrowband cell would hold check-in open for its whole window. The simulator's links
are in user space, so it cannot show this rule at work.

## Cost

Up to 1.5% of the roster can be cut off after their charge, once the other uploads have stalled. A meter that computes for over 6 s between two steps of its proof times out. Check-in no longer expects the previous round's roster.

## Uploads that a replica has deferred

`TestMisbehavingMetersDoNotStarveTheRound` failed once in five full test runs: two honest meters of 400 were charged without a receipt. Its replicas have few buffers, and
deferred 898 uploads by at least 1 s each. That is as long as the stall, and with three slow meters the two were within the 1.5% that may be pending. So the servers could tell a meter
to return, and seal before it had. I inferred this from the code and the phase times, and did not reproduce it. The uploads now stay open until one silence timeout after the last return time.
Holding them until a deferred meter has finished would have let a single slow one extend the phase to its window. A replica defers an upload only while it has no room, so other rounds are unchanged.
An independent review found that a meter could cause its own refusals with concurrent requests, and so hold the phase alone. Those refusals no longer count.

The same test then failed in 2 of 34 separate runs on a loaded machine, with an uncharged meter that missed the round. A trace showed the same cause one step earlier: after a check-in of 133 s,
a full replica deferred the meter's request for the key by 30 s, and the uploads ended 15 s before its return. Those deferrals now hold the uploads open too. They need no signature, but a replica
gives them only before the key exists. A second review noted the cost: whoever overloads a replica then can hold the phase until the last return time, which is 2 minutes for a small roster and
up to 10 for a large one, within the upload window. Unsigned requests could hold it for 132 s before.
