# The coordinator's recovery and memory

Three observations had no explanation. With an empty replica at 100 Mbit/s, no leader served for 38 s. A re-elected leader once
needed 26 s to lead again ([finding 4](promise-check-with-proofs.md)). And a replica's memory peaked at 1,163 MiB.

## The cause

The first guess was that the 310 MB snapshot starved the heartbeats. [`experiments/catchup`](../experiments/catchup/README.md) did not
confirm that: with BBR, a queue of 60 MB and 100 Mbit/s per replica, the leader kept committing beside the transfer.

The outage appeared as soon as the other follower lacked a few deals. The automatic snapshot at 256 MiB of log fell into the 18th deal of
every round. It held all 275 MB that it replaced, and the entries were deleted. A follower that was unreachable at that moment then
needed the whole snapshot for the sake of one deal. A new leader serves only after it has committed an entry, so the group waited
for that transfer, which shared the link with the empty replica's. 277 MB take 22 s at 100 Mbit/s, and finding 4 had such a
snapshot and a second follower that was unreachable. That fits, but the runs of both observations were not repeated.

Each row has three runs, on a machine that other jobs kept busy.

| Build | The other follower | Longest time without a commit, s | The empty replica serves after, s |
|---|---|---|---|
| Before | Is current | 0.20 to 0.21 | 28.5 to 29.0 |
| Before | Lacks 3 deals | 54.8 to 55.5 | 54.9 to 55.6 |
| With the other changes below | Lacks 3 deals | 55.8 to 57.2 | 56.1 to 57.2 |
| **No snapshot among the deals** | Lacks 3 deals | 9.5 to 10.8 | 30.8 to 31.4 |
| | Is current | 0.24 to 0.25 | 25.1 to 25.2 |

In the fourth row no majority has the log, so a wait is unavoidable: the three deals take 3.7 s alone, and they share the link.

## Options

| Option | Outcome |
|---|---|
| **No automatic snapshot below 1 GiB of the coordinator's log, and one 2 s after uploads open** | Chosen. The members have then taken their shares, so that snapshot is small. Before it, a follower fetches entries of 15 MB, and an election loses only those in flight. It also saves each replica a copy and an fsync of 275 MB per round. |
| **A follower gets the snapshot if its backlog is larger** | Chosen. The leader used to keep up to 1 GiB of log for a responsive follower, which would now download shares that nobody needs. In the simulation, a follower with a backlog of 100 s serves within 10 s. |
| Stream snapshots in resumable parts | Not built. With the above, only `replace-replica` between the first shares and the certificate sends a large one. The leader then holds the shares twice. |
| Keep the shares on disk, and only their log positions in the state | Not built. It would save 400 MB for some seconds, but every snapshot would depend on the log that it is meant to replace. |
| Serve the follower that completes a majority first | Not built. It could halve the fourth row, for a double fault, and needs a timeout for a follower that answers heartbeats and stores nothing. |

## Heartbeats

Linux's default congestion control is not BBR, and we could not select it for the experiment. So a test models a link whose queue drops nothing, with
TCP's default send buffer of 4 MiB. One transfer delayed heartbeats by 0.34 s at 100 Mbit/s and by 1.7 s at 20 Mbit/s; a follower waits 0.8 s.

| Option | Outcome |
|---|---|
| A small socket buffer | Not built. One that suits 20 Mbit/s limits a link between regions to about 15 MB/s. |
| A priority mark on the control connection | Not built. Only some queues honor it. |
| **A window of 512 KiB plus what the peer has read in the last 0.1 s and one round trip** | Chosen. The delays stay below 0.18 and 0.45 s, and the link stays full, also with a round trip of 200 ms. |

Over loopback, `BenchmarkPropose` with 150 KB and TLS made 2,546, 2,188 and 1,749 commands a second before, and 2,417, 1,628 and 2,377
after, in alternating runs on a busy machine. The CPU time per command rose from 1.12 to 1.18 ms at the median. The window does not cover
what meters send, so dealers can still fill the queue of a slow inbound link.

## Memory

The collector's limit was that of a shard, 901 MiB, so the heap grew to it and stayed there while the shards needed the memory. The
coordinator's limit is now 576 MiB, and it returns free memory with the snapshot after the certificate. These are the three replicas in
`reference.toml` with 5,000 meters online, in three alternating runs. Both builds drop shares as members accept them.

| | Peak, MiB | At the end of the round, MiB | Server CPU, s |
|---|---|---|---|
| The old snapshots and limit | 911 to 1,023 | 795 to 915 | 50 to 53 |
| The new ones | 573 to 596 | 107 to 153 | 45 to 50 |

An intermediate build took that snapshot while the state still held all shares, and peaked at 611 to 617 MiB. With the leader's disk erased
during the uploads, the largest peak was 1,093 MiB before and 589 after; erased during key generation, 915 and 667. Those are single runs, and
all rounds were exact. The machine was too busy to compare their times.
