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
| Shard: cache of verified signatures, since removed | 23 KB | 16,384 entries | 120 rounds |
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

Before the two fixes, the heap had reached 85 MB by round 30.

`server.log` of a local cluster grows by 2 KB per round. It is not in the data directory.

## 5,000 rounds on server processes

A round with the real committee takes 9 s on four cores, and clock numbers allow one round a second. `experiments/soak/processes.sh` therefore builds a program with a committee of 10, a tick of
100 ms and shorter delays, and with a history, model ancestors and receipts for about 1,000 rounds. All other code and limits are the product's. Each round has 40 of 4,000 meters, real encryption and fsync.

The 5,000 rounds took 66 minutes. All 200,000 uploads got receipts, and every released total was exact; in 106 rounds the gate refused both slots. No server restarted.
Cells are the median and the maximum of samples every 5 s, over a group's three processes. Memory is the anonymous resident size.

| Published rounds | Coordinator's memory, MiB | Its disk, MiB | Shard's memory, MiB | Its disk, MiB | Most descriptors |
|---|---|---|---|---|---|
| 0 to 499 | 30, 58 | 4.7, 13 | 87, 97 | 4.4, 5.5 | 51 |
| 500 to 999 | 35, 64 | 4.9, 22 | 102, 114 | 5.1, 11 | 52 |
| 1,000 to 1,499 | 36, 70 | 5.0, 25 | 105, 115 | 5.5, 6.9 | 53 |
| 2,000 to 2,499 | 37, 76 | 5.0, 19 | 106, 114 | 5.5, 11 | 54 |
| 3,000 to 3,499 | 39, 65 | 5.0, 19 | 106, 113 | 5.5, 6.9 | 49 |
| 4,000 to 4,499 | 36, 63 | 5.0, 18 | 106, 114 | 5.5, 6.9 | 49 |
| 4,500 to 4,894 | 37, 64 | 5.0, 34 | 107, 116 | 5.5, 11 | 52 |

Once the archives are full, the medians of memory rise by at most 2 MiB in 3,500 rounds, which is within their variation, and those of the disks stay constant. The earlier slope would have added 350 MiB.
The run does not cover rounds of real size, faults, or the filling of the real archives, whose bounds are in the first table.
