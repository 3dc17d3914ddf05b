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
