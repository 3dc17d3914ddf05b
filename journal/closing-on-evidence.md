# Closing phases on each meter's own evidence

The uploads have since been [sealed on the roster](sealing-on-the-roster.md).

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

## The stall of a large roster

The stall tests whether meters that no replica knows are still arriving, such as those of a killed replica that are still encrypting. It cost every round its whole period after the last upload:
1 s of the reference round, 5 s of the fleet's and 19 s of the million's. A large roster gives the same evidence much sooner. At the highest rate that counts as a stall, 117 of
39,000 meters arrive in a second, so 85 ms without any connected meter have a probability of e^-10. The uploads now close after such a gap, if the other conditions hold. For a roster below 3,300 the gap is the whole period, so
nothing changes there. One connected meter is enough to keep the former rule, so a fleet with slow links keeps it too.

The last connected meters were then the 40 that repeat each request 20 times. Each of their signatures waited 10 ms for a batch on an idle replica, which made 0.9 s, and each repeated admission queued again. A batch now waits 1 ms
per signature of the last one, and an admitted upload does not queue.

On three servers, the idle time of six reference rounds was then 0.2 to 0.7 s, against 1.5 to 1.9 s on other machines before. Two of them closed on 287 and 492 meters of a starved load machine. The trace of the second shows the
former rule, not this one: 370 meters were connected, and 106 had uploaded in the last second.

The cost is that a meter whose connection is down during the last half second has no further second to return. These alternatives lost:

| Option | Why not |
|---|---|
| Account for every meter of the roster | A killed replica takes the count of its dropouts with it |
| Measure the stall on requests for the key, which end long before the uploads | A trace showed 5,400 meters of the killed replica, which had their keys, arriving until the last second |
| Measure it on first records | Moved meters and duplicates send those until the end |
| Give each closed connection the stall's second | 36 dropouts close theirs each second, so it would gain at most half |

## Uploads that a replica has deferred

`TestMisbehavingMetersDoNotStarveTheRound` failed once in five full test runs: two honest meters of 400 were charged without a receipt. Its replicas have few buffers, and
deferred 898 uploads by at least 1 s each. That is as long as the stall, and with three slow meters the two were within the 1.5% that may be pending. So the servers could tell a meter
to return, and seal before it had. I inferred this from the code and the phase times, and did not reproduce it. The uploads now stay open until one silence timeout after the last return time.
Holding them until a deferred meter has finished would have let a single slow one extend the phase to its window. A replica defers an upload only while it has no room, so other rounds are unchanged.
An independent review found that a meter could cause its own refusals with concurrent requests, and so hold the phase alone. Those refusals no longer count.
Nor does a meter that has returned and then closes its connection: 1.2% of the deferred ones drop out, so every deferral had held the phase for the whole timeout.

The same test then failed in 2 of 34 separate runs on a loaded machine, with an uncharged meter that missed the round. A trace showed the same cause one step earlier: after a check-in of 133 s,
a full replica deferred the meter's request for the key by 30 s, and the uploads ended 15 s before its return. Those deferrals now hold the uploads open too. They need no signature, but a replica
gives them only before the key exists. A second review noted the cost: whoever overloads a replica then can hold the phase until the last return time, which is 2 minutes for a small roster and
up to 10 for a large one, within the upload window. Unsigned requests could hold it for 132 s before.

That hold would also bound a fast round. A replica with over 14,000 of the reference round's meters defers the others to 7 s after the key, so the uploads could not close before 13 s. It now ends 2 s after the last return time
if no meter is connected to the replica, since a meter that has returned is connected until its upload.

With the holds for keys and uploads, the test passed 27 of 28 runs that shared four cores with three to eleven other clusters. In the one failure, the uploads took 143 s instead of 15, and two charged meters had no receipt.
That run had no trace. The 18 later ones had one, and also counted [silent meters](bugs/uploads-closed-on-returning-meters.md); eight of them ran beside 70 busy loops. They show one way in which it can still fail:
after two TLS handshakes that timed out, a meter backed off for 17 s, and another for 44 s. No replica can attribute such a handshake, so these meters fall under the 1.5% that may be pending.

`TestLoadProfilesReachTheOperator` once had 399 of 400 receipts. It did not fail again in 36 runs under load, but one meter whose ciphertext is delayed by 20 s reproduces it.
The rule permits that, so the test now keeps the uploads open for the whole roster, and passes with the delay.

## The backoff of a charged meter

After two failed connections, the delay was the time since the request's first failure, up to 30 s, and half as much again with its jitter. That suits a fleet that saturates the network. But it also applied to
charged meters, for which the phase waits 6 s, and the time included every queue in which the request had waited. The delay of an upload is now at most 3 s. Its timeouts still double up to 32 s, so by calculation its attempts
are at most twice as frequent in a long congestion. That was not measured with a million meters.

Load alone did not reproduce the loss: 14 runs of the test beside 70 busy loops on four cores passed, seven of them with the former delay. A copy of the test that delays every new handshake for 22 s in the middle of the uploads did:

| Delay of an upload | Runs that failed | Longest delay, s | Uploads, s |
|---|---|---|---|
| Up to 45 s | 1 of 4: a charged meter returned after the seal | 29.7 | 42 to 55 |
| Up to 3 s | 0 of 4 | 3.0 | 33 to 36 |

The one failure without a trace had the same outcome, but I cannot show that it had this cause. A meter that is still unreachable when the others have finished falls under the 1.5%.

The test was also reported to hang, in a run with `-timeout 90s`. It takes 157 s on idle cores, because its unsigned connections hold check-in for the documented 132 s.

## Connected meters that are completing

In the trace of the starved load machine, 370 meters were connected and about 150 finished each second. One second had 106, below the 117 of a stall, and the uploads closed. The stall compared the rate with the roster,
although the question is whether the remaining meters will finish soon. The two fractions already imply an answer: 1.5% finish in five periods at 0.3% each. The uploads now stay open while the connected meters would finish in five periods at
the last period's rate. That ends when five periods together have at most 1.5%, so stolen meters below that share gain at most five periods by it, and none by sending slowly.

These are runs of the planner. 97% of 40,000 meters upload in 10 s, and the others are connected.

| The other meters | Former rule: end, s; without a receipt | This rule |
|---|---|---|
| 400 finish at 100 a second | 11.0; 300 | 13.9; at most 10 |
| 500 finish at 110 a second | 11.0; 390 | 14.5; at most 10 |
| 400 finish at 50 a second | 11.0; 350 | The same |
| 400 have weak uplinks, or are silent | 11.0; 400 | The same |
| Stolen ones keep 20 connections, and finish 10 uploads a second | 11.0 | 14.9 |

`uneven.toml`, reduced to 2,400 and 3,000 meters, had uploads of 12.7 and 17.0 s with receipt fractions of 0.982 and 0.987, against 13.3 and 17.2 s with 0.983 and 0.987. That is one run each. The rule has not run on separate machines.
A round that ends with more than ten meters stuck on open connections now waits until its rate has fallen to a fifth of their number, instead of 0.3% of the roster.

| Option | Why not |
|---|---|
| Compare with the connected meters, without the limit of five periods | One stolen connection and one upload per period hold the phase. About 65 stolen meters reach the window, instead of 585 |
| Compare with the pending meters | They include the dropouts of the last 6 s, which never finish, so the threshold can be as high as before |
| Apply it to any number of connected meters | A traced round ended with two connected. If they are stuck, the rule waits about 1 s longer for a period without uploads |
| Let no meter charge itself shortly before the end | The starved meters were charged already. The end is known only when it comes, so a warning needs a further period in every round |

Meters that need more than five periods are still cut off, and so are those whose rate has been that of a stall for five periods. [known-issues.md](../docs/known-issues.md#absent-meters) states that limit.
