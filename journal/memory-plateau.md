# Servers stop growing

## Problem

Over 322 rounds of 380 meters, a server's resident memory grew by 0.1 to 0.15 MiB per round, and did not level off. 5,000 real rounds take over half a day.

## Method

`experiments/soak/run.sh` builds the servers with archives that are full after 16 rounds, and runs real rounds of 400 meters against six of them in one process. After each it measures the
live heap, the data directories and the goroutines. Whatever still grows then has no bound. Heap profiles of different rounds named the growth before that point.

## What grew

| Per replica | Per round of 400 meters | Bound | Reached after |
|---|---|---|---|
| Coordinator: the last request of each member and kind kept its closed TLS connection | 330 KB at first | About 12 MB | 30 rounds. **Fixed** |
| Coordinator: each round's evidence kept the log entry with the summed header | 57 KB | 15 MB | 256 rounds. **Fixed** |
| Coordinator: endorsements in the evidence | 40 KB | 256 rounds; twice that until the slice moves | 256 rounds |
| Coordinator: history; model ancestors | Under 1 KB | 4,096; 16,384 entries | As many rounds |
| Shard: cache of verified signatures | 23 KB | 16,384 entries | 120 rounds |
| Shard: receipt archive | 14 KB | 500,000 receipts, or 18 MB | 1,250 rounds, or 13 of 40,000 meters |
| Shard: participation counts | None | One entry per meter of the task | |

Resident memory follows about twice the live heap, and snapshots copy the archives. So the earlier run saw the archives filling. Nothing was unbounded.
I first took the connections for a leak, because they grew by a megabyte per round; their table has only 100 members.

## Result

| Minimum over all six servers and the meters | Rounds 31 to 60 | Rounds 61 to 90 |
|---|---|---|
| Live heap, MB | 40.1 | 39.5 |
| Data directories, bytes | 26,972,160 | 26,972,160 |
| Goroutines | 255 | 252 |

Before the two fixes, the heap had reached 85 MB by round 30. No run has had 5,000 rounds with the real limits; the table above gives their bounds.

`server.log` of a local cluster grows by 2 KB per round. It is not in the data directory.
