# Evidence per meter

## Problem

The replicas reported counts of pending and silent meters. A count has no identity, so the coordinator could not remove the meters of a killed replica that had uploaded elsewhere.
It kept the silent ones for the round, which [cost the reference round 20 s](sealing-on-the-roster.md#the-reference-round-at-full-size), and dropped the pending ones after 6 s, which [cut off absent meters](bugs/killed-replica-had-no-identities.md).

## Decision

A replica lists each meter without an upload by its roster index, with the age of its last evidence and three flags: it has had the key, it has signed, and its connection is closed.
The coordinator keeps the last report of every process, removes the meters in its checkpoint of receipts, and counts each other meter once, by its latest evidence. A failed replica needs no case of its own, because its evidence only ages.

Followers poll too. The machine that fails with a shard's replica is the coordinator's leader in a third of the cases, and its successor would otherwise have to wait 20 s.

## Options

| Option | Why not |
|---|---|
| Subtract later uploads from the count | It also forgets meters that are absent |
| Bitmaps in the status | 125 KB for each state at a million meters, 20 times a second, and without ages |
| A log of changes | It needs a cursor for each poller and process. A full report has 9 bytes per meter, and only meters with a connection or a record are in it |
| Remove only the meters with receipts | A killed replica's meters that drop out later stay. They are 0.4 to 0.8% of the reference roster, around the limit of 0.5% |
| Expect all meters of a killed replica for 20 s | Those that drop out during the key's download at another replica are anonymous there. Without the key they are not charged, so they keep the 2 s of a closed connection |

## Cost

The polls of one replica are spaced by 50 µs per listed meter, which limits them to 180 KB a second for each replica of the coordinator. The last polls of a phase are 50 ms apart.
`BenchmarkCountEvidence` takes 3.7 ms for three replicas at their connection limit, and counts are spaced by 5 µs per meter, so they use 1.5% of a core.

## Results

`blindcohort simulate scenarios/reference.toml` ran with 40,000 meters on one idle machine of 32 cores, alternately without and with only this change. Idle time includes check-in.

| | Round, s | Idle, s | Receipts | Server CPU, s |
|---|---|---|---|---|
| Counts | 66.2, 60.6 and 59.7 | 20.6 to 20.8 | 38,061 to 38,065 | 262, 225 and 220 |
| Evidence per meter | 43.5, 40.8 and 42.9 | 2.1 | 38,061 to 38,063 | 226, 218 and 226 |

With 1,600 meters on five cores, the uploads flow for about 5 s, as they should at full size on three servers. The receipts differed by at most one.

| Upload phase, s | 39375743 | Counts | Evidence per meter |
|---|---|---|---|
| Dropouts of 6% | 6.6 | 8.5, 8.8 and 8.9 | 5.8, 5.9 and 6.1 |
| The same, silent | 7.1 | 24.9, 24.4 and 24.5 | 21.9, 21.5 and 22.3 |
| Dropouts of 14% | 8.1 | 43.6 | 44.0 |

The seal followed the last upload by 1.0 s, also when both groups' leaders were killed at half of the uploads. On three servers, single runs took 1.0 s with 40,000 and 300,000 meters, and 12.9 s with silent dropouts.
The fleet had taken 5.3 s, because its stall lasted a twentieth of the phase. A large roster shows the same rate sooner, so the stall now spans the mean time of 2,000 uploads.

## The other waits

A meter that has signed and closed its connection was expected for 6 s. After a reset and an absence of 1.5 s, the last of 200 real sessions returned within 2.5 s if their SYNs were dropped, and 3.1 s if they were refused.
It is therefore expected for 3.5 s, and still counts toward the 1.5% for 6 s. The holds after a kill and after a return time fell from 6 s to 2, because they now cover only a reconnection.

## The lower bound with silent dropouts

If 4% leave for 12 s when 85% have uploaded, the servers see 0.6% fall silent. The reference round's last silent dropouts look the same, and both cases stay equal until the first meter returns.
So no rule seals sooner than 12 s and one redial after the time from which 0.5% still fall silent. That time is 2 to 3 s before the last upload of a phase of 5 s, and the 12 s replace the stall of 1 s.
A round of 10 s with ordinary dropouts thus needs at least 18 s with silent ones, and 20 s with real redials. A goal of 15 s is incompatible with that case.

In virtual time, real sessions were away for 11 to 12 s. The first had its receipt within 0.1 s of the end, and all but 0.5% of the roster within 2.8 s.

| Each meter is expected for | 12 s | 13 s | 14 to 20 s |
|---|---|---|---|
| Most lost of 1,000 in 36 runs | 20 | 10 | 0 |

The time stays at 20 s, which costs 6 s more than that bound. It is the promised retry gap: 10 s of silence, two dials of 2.5 s to silent replicas, and three backoffs. Without the backoffs it would be 15 s, but charged meters would
dial about twice as often in an overload, and absences of 14 to 18 s, which are covered now, would be cut off. A shorter silence would abandon more connections behind long queues. Neither was built.

Counting from each meter's own last byte had two flaws. On a starved host that byte can precede an absence by 10 s, so the time restarts once over 0.5% of the roster have returned from silence.
And `silent_outage.toml` lost 25 of 600 meters on an idle machine, with counts too: only its slow meters lacked an upload, and 20 s did not cover their 25 s. Beyond 3% missing, silent meters now add their
retry time to the quiet period, up to 40 s in all. That costs up to 20 s if 3 to 7% are missing. The 20 s [now run from the last upload](bugs/silent-meters-expired-before-the-last-upload.md) again.

With dropped packets and 600 meters, before that last change, none was lost when 2.5% were away for 1.5 or 16 s, 4% for 12 s at three starting times, or 25% for 100 s from the middle, or when the replicas were killed during an absence of 2.5% for 12 s.

## What is left

Meters that were deferred with their receipts still give no evidence of a long absence. The share of the connected meters that fall silent could estimate its size, but weak uplinks at the end of a phase would then
hold it for minutes. Holding a sample of the finished meters on their connections would measure it. [The key holders](bugs/absence-without-socket-evidence.md) have since become that sample.
