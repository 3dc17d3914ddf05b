# Sealing the uploads on the roster

## Problem

[Closing on evidence](closing-on-evidence.md) forgot a silent meter after 6 s, while that meter retried for over a minute, and it never asked how much of the roster was missing.
[Silent faults](bugs/silent-faults-sealed-the-uploads.md) left 5 to 28% of a roster charged without a receipt. The rule had by then swung twice between slow and lossy, and each swing had added a heuristic.

## Decision

The wait follows from replicated facts: the share of the roster without an upload, and the age of the last one. What the replicas know of single meters can only lengthen it.
`protocol.MaxRetryGap`, 20 s, bounds a charged meter's timeouts and delays, and the coordinator's waits use the same constant. [promises.md](../docs/promises.md) has the promise, and [servers.md](../docs/spec/servers.md#pending-meters) the cases.

The early seal of a large roster, the wait for connected meters that are completing, the estimate of returning meters and the 132 s for unsigned connections are gone from the uploads.

## Options

Prototypes ran `reference.toml` with 3,000 meters. Dropouts of 6% and 14% leave 3% and 7% of the roster missing. Idle time here runs from the last receipt to the seal. Each figure is from one run on a busy machine.

| Option | Failures among seven reproductions | Lost if 4% are away for 12 s | 25% for 100 s | Idle at 6%, ordinary; silent | Idle at 14% |
|---|---|---|---|---|---|
| The former rule | 6 | 4% | 25% | 1.9; 0.9 s | 2.7 s |
| Only the client's bound | 4 | 4% | 25% | 0.3; 1.5 s | 0.2 s |
| A fixed quiet period of 30 s | 0 | 0 | 25% | 30; 30 s | 30 s |
| The missing share times the window | 0 | 4% | 25% | 9.0; 8.9 s | 21 s |
| 10 s per percent beyond 3%, without each meter's timeout | 0 | 4% | 0 | 1.0; 0.9 s | 41 s |

The last was the basis. If any byte restarted its period, one trickling key held the whole window. If any open transfer did, the uploads of `uneven.toml` took 300 s.

## What the prototype lacked

It lost 2.5% that were away for 1.5 s, which the former rule had kept. Most of those have the round key and have signed nothing since, so counting signed records does not find them, and counting every connection lets unsigned
requests hold the phase. A meter now also counts on the connection of its check-in, once per replica. A token in the request for the key would have covered deferred meters too, at the price of a protocol change. It would not have
ended the influence of unsigned requests either: an overload defers honest meters, and the seal must wait for those.

The period also shrinks while meters return. In virtual time, with real sessions, 4% were away for 12 s until just after the others had finished. The first percent returned, the period fell to 1 s, and a gap between
two waves of redials lost 28 to 30 of the 40. Holding the phase for the length of the last gap did not help there, because no gap had preceded the first wave. It stays for meters of which no replica knows.

A floor of 6 s while over 0.5% are silent removed that loss. On real sockets it still lost 12 of 600 meters, when the absence began after half of the 4% had their receipts. Those 2% cannot be told from silent dropouts, so no rule
both keeps them and seals sooner on the dropouts. The floor is therefore `MaxRetryGap`. A fleet with silent dropouts pays 20 s of a round that may take ten minutes, and a fault costs budget that cannot be refunded.

The prototype's 2.5 s per connection attempt would never have connected over a link whose round trip had grown beyond that. Every fourth attempt in a row now has 10 s, which keeps the bound.

## Results

With 600 meters and dropped packets, none was charged without a receipt when 2.5% were away for 1.5 s, 4% for 12 s at three starting times, or 25% for 100 s. A [review](review-of-sealing.md) lost 10% when that absence began in the middle of the uploads, so unreachable meters with receipts now count too. The seven reproductions lost at most 0.1%, and their controls 0.2%.

These are single runs with 4,000 meters on six busy cores. Idle time is the simulator's, and includes check-in.

| `reference.toml` | Idle before, s | With a floor of 6 s | Now |
|---|---|---|---|
| Dropouts of 6% | 1.9 | 2.1 and 2.2 | 2.3 |
| The same, silent | 4.6 | 10.6 | 22.5 |
| Dropouts of 14% | 2.5 | 37.5 | 38.1 |

| Other runs | Before | Now |
|---|---|---|
| `uneven.toml` with 2,400 and 3,000 meters: uploads; charged without a receipt | 15 and 21 s; 26 and 27 | 44 and 41 s; 16 and 10 |
| 600 meters with 3.4% missing, and 60 connections that keep sending unsigned requests: uploads | 141 s | 13 s, and 14 s without those connections |
| `field.toml` with 3,000 meters | | 227 s, with no eligible meter charged without a receipt |
| Two rounds of `narrowband_turns.toml` | | 393 and 420 s, likewise |
| The nine cases of `TestPublishedRoundHasEveryReceipt`, side by side on the same cores | 129 s | 140 s |

## Cost and limits

- The allowance of 3% lies just above the 2.9% that the reference round loses. Each further percent costs 10 s.
- A killed replica holds the uploads for 6 s, a silent one for 20 s, and an outage for up to 20 s instead of 2. Large rosters again wait for a twentieth of the phase's age. None of this was measured above 4,000 meters.
- Up to 3% are unprotected if no replica counts them, because they have closed their connection or were deferred at their check-in. Up to 0.5% always are.
- A short phase with ordinary dropouts idles for up to 6 s, until fewer than 0.5% are pending.
- Stolen keys can hold the window, by trickling if they exceed 1.5%, or with one upload per period.
- Charged meters dial about every 5 s in an outage, however large the fleet is.
- A meter of an earlier release keeps its long delays, so only the servers' half protects it.

## The reference round at full size

`blindcohort simulate scenarios/reference.toml` ran with 40,000 meters on one otherwise idle machine of 32 cores, alternating between the two commits.

| Commit | Round, s | Receipts | CPU time of the whole run, s |
|---|---|---|---|
| 39375743 | 49.1, 40.1 and 39.7 | 38,062 or 38,063 | 1,398, 1,177 and 1,176 |
| 736ee3ad | 58.5, 56.0 and 57.7 | 38,063 or 38,064 | 1,148, 1,134 and 1,187 |

Each of the later rounds waited the whole 20 s after its last upload, although its dropouts are ordinary, and gained no receipt by that. The smaller runs above had not shown this.
A build that printed the counts gave the cause. When the busiest replica was killed, 4,685 of its meters were silent, probably because they waited for this machine's processors.
The coordinator [keeps that count](bugs/restart-forgot-silent-meters.md) for the round. They then uploaded at other replicas, but a count has no IDs, so the coordinator took the 2.9% of dropouts for them.

Subtracting the later uploads would also forget meters that really are absent. If replicas reported their silent meters as a bitmap of the roster, the coordinator could remove those in its
checkpoint of receipts. [Evidence per meter](evidence-per-meter.md) has since done that, and has shortened the holds above.
