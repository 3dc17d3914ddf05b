# Windows that follow the server's link

## Problem

[Rounds collapsed](bugs/narrow-links-collapsed.md) when a server's link was the bottleneck. Hundreds of TCP flows overflowed the queue that Raft shares, and each election made the meters send again.
A server cannot see that in a transfer's duration, since a meter on 100 kbit/s looks the same, and thousands of those must run together.

## Method

Three network namespaces each run a coordinator replica and a shard replica behind a `tbf` of 40 Mbit/s per direction, with BBR and an MTU of 1,500. Times run from the opening of the uploads of 3,000 meters
to the result. Their bytes alone need 34.5 s. The queue holds 100 ms unless stated. Slow fleets have 90% of their meters on 100 kbit/s and 180 ms, or on 2 Mbit/s and 30 ms.
Each figure is one run on five to seven cores of a busy machine, often beside another run. Nothing was measured on separate machines, or with CUBIC.

## Decision

`internal/server/congestion` has one window per direction. It counts every upload, resend, deal, bundle and round key until its last byte, whatever its speed, so it needs no timer that guesses which meters are slow.
It settles at a few fast transfers or at hundreds of slow ones. The earlier windows remain for the cores and the memory.

While it has transfers, a server sends two full packets to each other voter every 50 ms, and gets two back. Only the kernels' counters are evidence, so busy cores do not look like a queue.
A direction is congested if a packet was lost while probes queue for 3 ms, or if they have queued for 50 ms throughout 300 ms. The path with the fewest such results counts, so a failing peer slows no other server.

A congested probe lowers the limit to three quarters of the running transfers. A clear one raises a full window by the transfers that have ended, or by a tenth. After a decrease, that growth returns over 80 probes.

While the inbound window is saturated, a batch waits 1 s instead of 0.2, because its entry has the size of a ciphertext. Round keys also stop while 3 s of uploads are queued, so meters are charged at the rate of the receipts.
The coordinator asks no further dealers while shares wait for a link or for the log.

## Options

The first nine rows are the tester's, on 39375743. Their *ping window* keeps the timers, and follows the delay of small pings. Its last version is in [experiments/](../experiments/ping-window).

| Option | 100 ms queue | 15 ms queue | Slow fleets: 100 kbit/s; 2 Mbit/s |
|---|---|---|---|
| Unchanged | Collapse | | Collapse; collapse |
| Alone: resends queue; a timer of 60 s; a fixed window of 16; batches of 1 s | Collapse each | | |
| Ping window on the process's round trip | 68 and 78 s; busy cores shrank it | | |
| The same with batches of 1 s | 44 and 47 s | | |
| The same on the kernel's acknowledgment | 46 to 49 s | Collapse | 108 s with an election; |
| That without long batches, or for uploads only | Collapse each | | |
| With resends in the window, and a decaying peak of the delay | 47 s | 117 s, 8 elections | ; 84 s |
| That with a target of 10 ms; on the minimum of four samples | 49 s | 54 s; collapse | ; no result, and 73 s |
| Ping window that grows by the ended transfers | 46 to 62 s | Collapse | 90; 67 s |
| Full-size probes; any retransmission or delay lowers both limits by a quarter | 51 s | 59 s | No result in 138 s; |
| A decrease counts from the running transfers, and does not compound | | | 121 s; no result in 138 s |
| A delay must last 300 ms, and a loss needs a queue | | 48 s | 85 s; |
| Retransmissions that were reported as duplicates do not count | | 49 s | 83; 76 s |
| A loss lowers only its direction's limit; growth by 15% | | | 98 s, and two followers lagged; 71 s |
| The same with growth by 5%, and long batches whenever the window is full | | | 84 and 85 s; |

My wrong guess was that a congested probe is due to the transfers. At 40 Mbit/s, one entry to two followers queues for 60 ms, and provokes a tail loss probe. That happened two or three times a second, and held a slow fleet at 20 transfers.

I argued against three designs without building them. Reading the sockets at a measured rate does not pace a meter, because the receive window holds a whole upload, and a smaller one costs distant meters round trips.
An admission rate that follows the throughput lags by one transfer, which is 12 s for a slow fleet. Loss or delay on the meters' own connections cannot be told from their own links.

## Results

The aim was twice the time that the bytes need, which is 69 s, or 72 s for the whole round at 100 Mbit/s. Unless stated, no run had an unexplained election or a degraded member, and at least 99.9% of the meters got a receipt.

| Case | Before | Now |
|---|---|---|
| A queue of 100 ms; of 1,000 ms | No result in 138 s; not run | 49; 47 s |
| A queue of 15 ms | Not run | 56 and 66 s, with 12% of the inbound packets dropped |
| A queue of 3 ms | Not run | **136 s, 5 elections, 4 degraded members** |
| The shard's leader is killed after 15 s | Not run | 55 s |
| Slow fleets: 100 kbit/s; 2 Mbit/s | No result in 138 s | **78; 71 s** |
| The whole round at 100 Mbit/s | 124 s | **74 and 84 s;** 132 s and three elections while only the deals had no windows |
| No limit, whole round, three alternating runs | 17.2, 15.7 and 17.2 s | 17.6, 15.7 and 16.1 s |
| The same from the uploads on | 7.4, 6.7 and 7.7 s | 7.6, 7.5 and 7.3 s |
| No limit, the fleet on 100 kbit/s | 33 s | 34 s |
| No limit, one server loses 10% of its packets | 23 s | 17 s |

The meters' processor time limits the last four rows, so they would hide a small cost at a saturated server. The three slow cases miss the aim. The slowest meter on 100 kbit/s needs about 20 s after its admission,
and the aim at 100 Mbit/s omits the review's 340 MB.

## Cost and limits

[A floor](goodput-floor.md) and [a rule for saturated members](bugs/saturated-member-was-degraded.md) have since removed most of these limits.

- The probes take about 2 Mbit/s per direction and server with three replicas, and end 5 s after the last transfer.
- A window starts at four transfers. It needs a few probes to open for fast meters, and about 3 s for 500 slow ones.
- A policer or a queue of a few milliseconds is not detected, nor is a bottleneck that only the meters' traffic passes. Both still overload the link.
- Other traffic that keeps the server's queue full holds the windows at [their minimum rate](bugs/jitter-stalled-slow-meters.md). A replica that catches up does so for its duration.
- Degradation and the lag rule are unchanged. They fired no more once the links had room, except that a follower still stops serving for some seconds in some runs, and its meters then send again.
- Retries do not slow down further. A charged meter still redials about every 5 s, but its transfer now waits for the window.
