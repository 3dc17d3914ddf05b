# Binding round numbers to the meter's clock

Up to policy version 4, nothing bound a round number to a time. The threat model stated that as a limit, and an independent model that listed the known bugs counted it as one. It needed breached servers, and had two effects:

- They learn a round's tickets from a part of the fleet, steal the identity keys of 20 key holders at any pace within the lease, and only then run that round for the other meters.
  A test showed a meter that uploaded to a committee that had been known for a week.
- They serve a bundle with the task's last round number, and the meter then joins no honest round until the next task. `TestKnownIssueServerAdvancesMeterToEndOfTask` shows that.

## A fixed calendar fails

Both would end if round n could run only in the n-th period after the task was signed. But every period is then a draw that the servers can choose, whether or not a round runs in it, so `max_round` must count periods.
This was evaluated with `blindcohort plan --fleet-size 300000 --online-count 40000 --stolen-key-bound 500 --max-round N`, whose refusal names the largest safe bound, and was not built.

| Round numbers | N | Tolerated stolen keys |
|---|---|---|
| Consecutive | 960 | 332 |
| Periods of 10 minutes, for 30 days | 4,320 | 304 |
| Periods of 10 minutes, for a year | 52,560 | 264 |

A fleet of 300,000 needs 300, so a task could last little more than a month. Each new one restarts the training schedule, and `authority lease` could no longer extend it.
Longer periods keep N small, but a replaced committee, new weather and a revocation each use a number, and would each delay the next round by a period. That breaks the limit of ten minutes for a round that loses its committee.
Either variant also needs every meter's clock to be right within minutes, where the lease needs only days.

## The two effects separately

Neither of these designs adds a draw, and neither was built.

**An upper bound on the round number**, `burst + elapsed / period` since the task was signed, addresses the second effect. A meter that was offline cannot tell a breached server from a fast cluster, so the bound must admit
the fastest honest one. With the default interval of 10 s and reference rounds of 90 s, that cluster uses all 960 numbers in 27 hours of a lease of 30 days, and the bound then excludes nothing. After 7 hours it already admits round 240, the end of the training.
A period of 45 minutes lasts for the lease, but helps only if the coordinator also skips to the current number, because a paused cluster stays behind the bound. That limits the cluster to one round in 45 minutes, and a lease could not be extended.

**Forward-secure signatures** would end the first effect for any fleet. A server learns a ticket only when its meter joins the round, and that meter would erase its signing key for the round along with its share.
But the credential must then certify the evolving key instead of the permanent one, or the thief could certify a new key. Every installed meter would have to be enrolled again.

## The design

The mistake in the calendar was to use one value as the version, the time and the draw. A number is now `8 * seconds + index`, and its draw is `floor(seconds / draw_interval) + index`.
Versions cost no draw, and the index lets eight rounds follow each other at once, so a replaced committee normally waits for nothing. A new task continues the training, so a task need not last longer than a lease.

| Rule of the meter | What it gains alone | Test in `internal/tests/adversarial` |
|---|---|---|
| No version over an hour ahead | A server advances the version by an hour instead of the whole task, and sees no later tickets | `TestServerCannotAdvanceMeterByOverAnHour` |
| Check-in within an hour of the round's time | Known tickets expire | `TestMeterJoinsNoRoundWhoseCommitteeIsLongKnown` |
| Encryption within `share_lifetime` of the check-in | A server cannot hold a meter that has checked in while it steals the keys | `TestMeterEncryptsOnlyWithinTheShareLifetimeOfItsCheckIn` |
| Draws only rise | With 45 minutes, 21,600 numbers share a draw. Without this rule one captured committee opens all 32 uploads of a home | `TestMeterUsesNoDrawTwice` |

Key holders and verifiers got no checks of their own. A ticket is part of a check-in, and a verifier needs the round's bundle, so neither reveals a future draw. The tickets of a stale number
are those of a draw that is already available, so a verifier that refused them would only stall rounds after an outage. Servers check tickets as before, because the draw is inside `SortitionInput`.
The start time is the signing time that the policy already had, and the ledger needs no new field, because the draw follows from `LastRound`.

## The default interval

For `plan --fleet-size 300000 --online-count 40000 --draw-interval I`, with draws for 30 days:

| Interval | Draws | Tolerated stolen keys | From the first ticket to the last upload | Shortest time for 32 uploads |
|---|---|---|---|---|
| 1 minute | 43,200 | 267, too few | 4 h 8 min | 24 min |
| 10 minutes | 4,320 | 304 | 5 h 20 min | 4 h |
| 45 minutes | 960 | 332 | 10 h | 18 h |

The last column is for honest servers; breached ones can save up to two hours by starting an hour behind the meter's clock and ending an hour ahead.
The default is 45 minutes, because it keeps the earlier `max_round` and with it every capture figure. Its cost is that 240 rounds take seven days.

## What remains

Servers must see tickets before uploads, because the committee generates the key. Some time to steal its keys therefore remains in any design with permanent identity keys.
A meter has no trusted time other than its clock, so whoever sets that clock can move both limits.

## Renumbering without a download

The coordinator renumbers a version that is over ten minutes old before it opens a round, which at the default pace is every round. That would have doubled the downloads of models.
The announcement has the bundle's digest, so a meter puts the new version into its stored bundle and compares. It still sends one empty request, because check-in waits for the meters that have asked for the bundle.
