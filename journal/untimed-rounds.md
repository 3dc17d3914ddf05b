# Nothing binds a round number to a time

**This bug is open.** The threat model stated it as a limit, and an independent model that listed the known bugs counted it as one. It needs breached servers, and has two effects:

- They learn a round's tickets from a part of the fleet, steal the identity keys of 20 key holders at any pace within the lease, and only then run that round for the other meters.
  `TestKnownIssueMeterJoinsRoundWhoseCommitteeIsLongKnown` shows a meter that uploads to a committee that has been known for a week. It does not perform the theft.
- They serve a bundle with the task's last round number, and the meter then joins no honest round until the next task. `TestKnownIssueServerAdvancesMeterToEndOfTask` shows that.

## The attempt

Both would end if round n could run only in the n-th period after the task was signed. But every period is then a draw that the servers can choose, whether or not a round runs in it, so `max_round` must count periods.
This was evaluated with `blindcohort plan --fleet-size 300000 --online-count 40000 --stolen-key-bound 500 --max-round N`, whose refusal names the largest safe bound, and was not built.

| Round numbers | N | Tolerated stolen keys |
|---|---|---|
| As now | 960 | 332 |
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

The lease bounds the first effect, and a new task ends both. The [recovery from a breach](../docs/recovery.md) signs one.
