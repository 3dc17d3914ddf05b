# One starved server

## Problem

In a reference round on three servers, the host of one withheld 70% of its time, which also delayed its packets. Another was killed at half of the receipts. The round took 57 s instead of 23.

| Observation | Cause | State |
|---|---|---|
| Check-in took 13 s. In its last 6 s, the starved server sent about 7,000 bundles with few busy cores, and the others idled | Its probes were late, so its download window stayed small. Meters could move only while they waited for a handshake, for the active limit or for an upload's admission | Fixed |
| Meters that uploaded to it in the first 2 s got their receipts 22 s later | It probably trailed the log from the start, and it took uploads up to its commit window of 2,048 | Open |
| No receipts for 11 s after the kill | The election took 3.7 s while meters redialed. The leader then sent only about 5 MB/s to the follower that the quorum needed | Open |
| 9 s from the last receipt to the seal | The time matches the [hold after an outage](../../docs/spec/servers.md#pending-meters) of 11 s, which waits for meters that back off | Follows from the last row |

## Decision

**Queued downloads move.** The coordinator's move of uploads also takes meters from the front of the download queue, if they have waited for 0.5 s. During check-in, it takes a quarter of the difference
once one queue is twice as long as another. A meter uploads where it has checked in, so a slow replica then also has fewer keys to send.

- The first version sent all meters to the first of two idle replicas: 2,998 and 2,040 connections. It now prefers the one with fewer.
- A moved meter requests the bundle twice, so its source would look like a replica that meters cannot reach, which holds check-in for 8 s. That comparison now allows for the moves.
- A moved connection does not count as a dropout, so it cannot make check-in close earlier on other meters.

## Measurements

Three network namespaces ran 6,000 meters on seven cores of a busy machine, alternately without and with the change. The slow follower shared one core with two busy loops, behind 50 Mbit/s with 1,500 bytes charged per packet.
Every meter got a receipt. The meters' processor time bounds the uploads, and check-in at about 6 s.

| Case | Before | After |
|---|---|---|
| Check-in with the slow server, s | 17.9, 17.8, 21.0 | 8.4, 8.1, 10.3 |
| Its uploads, s | 16.5, 15.9, 16.1 | 18.1, 13.7, 17.4 |
| Its round, which also varies with the slow coordinator replica's deals, s | 42.8, 59.2, 44.9 | 29.3, 29.0, 53.0 |
| The same at 80 Mbit/s, with the leaders killed at half of the uploads: check-in; uploads, s | 15.1; 34.5 | 6.0; 19.5 |
| Round with equal servers, s | 23.4, 21.7 | 21.3, 20.4 |
| Connections per meter with equal servers | 1.11, 1.11 | 1.11, 1.11 |
| Round of 3,000 meters with all links at 100 Mbit/s, s | 43.4 | 40.5 |

Without a kill, the uploads gained nothing here, and without the change the slow replica was degraded during them. The change was not measured on separate machines.

## The lag remains open

At this size, the slow follower trailed by about a second, so the long stall did not reproduce. I suspected the [window of the peer connections](../../docs/spec/replication.md#limits-and-timers), which takes any delay for its own queue.
In virtual time, a log of 7.5 MB/s crossed a link of 500 MB/s for 10 s, after the round trip had risen from 1 ms:

| Round trip, s | 0.15 | 0.3 | 0.5 | 1 |
|---|---|---|---|---|
| Lag at the end, s | 0.1 | 0.3 | 1.1 | 12.1 |

A queue of a second thus leaves 3.4 MB/s, which fits the time after the kill. Shorter constant delays do not explain the earlier lag, nor the [slow return of a restarted replica](../failover-under-load.md#what-failed). The round trips of the real run were not recorded.

| Option | Why it was not built |
|---|---|
| A larger window | Its queue delays the heartbeats on a narrow link |
| A window from the spacing of acknowledgments | A lost packet releases them in a burst, so a lossy narrow link would look fast |
| No new uploads or keys while a replica's oldest commit is overdue | It is the likeliest fix, but nothing here could have measured it |

The window is only part of that limit. At a round trip of 1 s, the same test lagged by:

| Send buffer | With the window, s | Without it, s |
|---|---|---|
| Linux's default of 4 MiB | 12.1 | 9.4 |
| 32 MiB | 6.2 | 1.0 |

The default buffer alone allows 4.2 MB/s there, so no change of the window can remove the stall. A fix has to keep the slow server's queue short, or lower the log's rate.
Measuring the least round trip again would also let two connections on a narrow link take each other's queue for the path's delay, which then grows until the heartbeats are late. That was reasoned, and not built.
