# Servers enforce max_participations

## Problem

Only the meter counted its rounds. A stolen key could upload at the proved bounds in every round of a task, and could try the proof
12 times per round without end, although its soundness error is only 2^-21 per attempt. `TestMeterTakesPartInAtMostMaxParticipationsRounds`
showed both: check-in was still accepted after the limit.

## Options

| Option | Verdict |
| --- | --- |
| Count receipts | Leaves the attempts unlimited |
| Also count attempts, with a limit of their own | Any limit below 12 per round can lock out a meter with a bad link and reboots, and needs an estimate of how often that happens |
| Commit each attempt before its first seed | Exact, but adds a log entry and a commit to every upload |
| **Count the rounds in which a meter has signed a record** | One limit bounds both. A correct meter is charged before it signs and stops at the same count, so no fault can lock it out |

An upload is counted when it is applied. Each replica commits the other meters whose records it has verified as one entry, when the upload
phase ends. A replica that restarts before then forgets them, as it forgets their attempts. Every error is thus an undercount.

Entries of released logs count nothing. A replica that replays them would otherwise differ from one that loads a released snapshot.

## Which meters are active

The same change replaced three counters of active uploads by one table with an entry per meter. The counters had gaps, each of which let the
coordinator seal a round over meters that had already paid: between the admission and the ciphertext, after a 429, and after an interrupted
transfer. A fixed 3 s after a 429 would not have been enough, since the backoff grows to 3/16 of the time that a meter has been failing.
