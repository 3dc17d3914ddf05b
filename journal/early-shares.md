# Shares during check-in

## Problem

On household links key generation took about 20 s, in which the whole fleet waited for 20 uploads of 15.5 MB. The encrypted shares do not depend
on the roster. The piece does not either, but the privacy argument needs every `c1` to be committed before the key exists.

## Design

Only the shares move into check-in; [deals.md](../docs/spec/deals.md#before-and-after-the-roster) has the rules. In the first design only dealers compared
the committee with the early members, and a review broke it: a stolen key at an honest dealer's index obtains that dealer's share through a complaint.
`TestImpostorCannotObtainAnEarlyShare` runs the attack, and obtains the share when `.ci/mutations/unchecked-members.patch` removes the comparison.

A member's choice of its next step is now the pure function `ChooseAction`. The coordinator's simulation calls it too, and lost its own copy of that logic.

## Measurements

All are rounds of 2,500 meters with the reference model on one shared machine, at load averages of 60 to 220 on 32 cores. Key holders on *household*
links have a median of 7 Mbit/s up and 35 down, and a processor that is ten times slower. Thirty key holders are lost, either during decryption or at the
moment that the roster is fixed, which is the worst one for early shares. The figures are the seconds from the roster to the certificate: median and range of three runs.

| Links | Loss | Before | Early shares alone | Also seeded shares and 22 dealers |
|---|---|---|---|---|
| Household | In decryption | 20.8 (18.2–22.3) | 2.2 (1.8–2.8) | 1.6 (1.5–1.7) |
| Household | At the roster | 22.1 (21.8–22.4) | 13.9 (9.8–14.8) | 13.1 (10.8–15.0) |
| Unlimited | In decryption | 6.6 (6.5–7.6) | 0.7 (0.7–1.6) | |
| Unlimited | At the roster | 4.5 (3.6–5.2) | 3.4 (2.0–5.1) | |

The first two columns alternated. The third ran later, at a lower load and after check-in had shrunk from 38 to 22 s, so it shows only that the shares still fit.
On unlimited links the old figures are mostly contention for the machine, and part of the gain is paid for in check-in: that took 5.5 s before, and 5.6 to 9.4 s after.

## What went wrong

| Fault | How it showed | Fix |
|---|---|---|
| Progress was polled on a second connection, so that any action could be interrupted | A test's request reached another replica than its poll. Reading on from there, the idle connection would find a dead replica only at the endorsement | One connection, as before. Only an upload of shares gets its own |
| A rebooted member fetched an older proposal from a lagging replica, and replaced the key share whose inputs the coordinator then dropped | The simulation, at seed 511 | The replica reads through a barrier |
| A repeated request for more dealers raised the progress revision while dealing was paused | The simulation, at seed 4,214 | It changes nothing unless the count rises or the pause ends |
| On three servers, 26 sets of shares saturated the leader's link for 5 to 10 s | Roster, deal and review took 3.2 to 4.8 s together in three runs of `reference.toml` | The next section |
| A slow log looked like lost dealers, so more were asked after 0.5 s and some started again | One key holder moved 20, 24 and 39 MB in those runs | A dealer's start counts as progress, and the short timeout applies only while no request is open |

## Fewer bytes

| Change | Shares per round | Cost |
|---|---|---|
| Before | 403 MB | |
| Two spare dealers instead of six | 341 MB | Losing three of 22 dealers between their shares and the roster costs a further upload. Six spares would not cover a loss of 30% either: they suffice 26% of the time |
| Also seeds for members 0 to 18 | 277 MB | Proving a deal takes 80 ms instead of 76 (medians of three), and those members expand 20 seeds |

The seeded members are also the first dealers, whose review shrinks from 4.2 to 1.1 MB.

With both changes and the new rule for asking, one run of `reference.toml` on the three servers took 0.6 s for roster, deal and review, and no key holder moved more than
17.3 MB. The three were not timed apart there. Check-in still took 10 s: the leader's machine sent a flat 100 to 125 MB/s of bundles and shares while the other two sent 15 to 40.
Two copies of the shares leave that one machine, so what remains to gain is in replication.

## Not built

A trace of one household round gave these times after the roster: 0.5 s for the pieces, 1.2 s for the 60th download, 0.4 s to verify it, and 0.05 s for the signatures.
The endorsement took 0.2 s and the decryption 0.9 s, mostly in the slowed processor's 100 HPKE encryptions and the gate.

| Option | Estimated gain | Why not |
|---|---|---|
| Members download their shares during check-in | 0.8 s on household links | A cache of 3 MB per member and an incremental request, for 1.5% of such a round |
| Fetch the tally, the endorsements and the gate shares without polling first | Three round trips of 20 ms | Three more held requests |
| Sign together with the acceptance | One round trip | A member signs once, so a complaint after 41 signatures would end the round |
| Save several decisions with one fsync | Two fsyncs | Each decision follows a different message of the server |
| Keep the shares in the receiving replica's memory, outside the log | The leader's 554 MB of replication | A member that is absent during the review could not catch up after that replica restarts |
