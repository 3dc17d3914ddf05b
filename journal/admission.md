# Admitting meters at the rate of completion

## Problem

Three servers gave no result for 300,000 meters. A replica held 4,500 waiting meters. Every other one got 429, came back after a second with a full
handshake, and so took the capacity that the rest needed. Higher limits only moved the collapse to the next step that wakes the fleet.

All runs below are single runs on three servers and twelve load machines of 8 cores, with one shard. Their network is tunnelled through one thread per machine, which
carries about 130,000 packets a second. Other changes were merged between some of the runs, so a difference is not always one change's alone; the text says where.

## What was built, in order

### 1. Return times, and a deferral before TLS

A pacer gives each meter without room the next slot of a queue that moves at the measured rate. A slot reserves nothing, so a wrong estimate cannot idle a server
that has work at hand. In virtual time, 10,000 meters at a server that completes 200 a second take 50.7 s instead of the ideal 50, with 1.9 deferrals each.

The plan was a 429 with a return time, but that costs the handshake which is the scarce resource. A full listener therefore sends five bytes in place of its handshake. They
are not authenticated, and need not be: whoever can forge them can also drop the connection. In `TestThroughputStaysFlatAtTenTimesCapacity`, a server completes 94 meters a
second at its capacity and over 90 at ten times that, with exactly one handshake per meter and no failed attempt.

The old pool looked at every source address for each refused connection, and let one load machine evict another's uploads whenever it had four connections fewer. It now finds the largest
owner in constant time, and evicts only at a factor of two.

### 2. TLS resumption gains little

A connection with one small request, both sides together, on a loaded machine: 496, 576 and 628 µs with a full handshake, and 437, 507 and 542 µs resumed; 2,144 bytes against 1,840.
TLS 1.3 in Go always repeats the key exchange, and Ed25519 certificates are cheap. So resumption saves 13%, and the gain had to come from fewer connections.

Tickets exist only in memory, per meter and address, and only on the public listener. A ticket links a meter's connections for the server, which knows the meter from its check-in
anyway, and nothing about a connection depends on the group. A stolen ticket opens no earlier traffic, because of that key exchange. My first version used each ticket once, so a deferred
connection consumed it: 372 full handshakes for 200 meters. It now keeps the ticket until the next one arrives.

### 3. Parking

With 1 and 2, `reference.toml` took 33.6 s without a fault. Each replica had 13,300 meters, and those beyond 4,500 polled with a handshake each: 14 requests per meter, and handshakes and garbage
collection took 36 of a replica's 107 CPU seconds. A parked request has no goroutine and no buffer of `net/http`, so a replica now holds 14,000. They resume in turn as active connections end. The next run took
about 21.7 s, with 191 CPU seconds on the three servers; the upload's window and the closing rules had changed too.

### 4. The limit at 300,000 is packets

| Run | Change | Check-in, s | Uploads, s | Round, s | Receipt wait p99, s |
|---|---|---|---|---|---|
| 1 | Steps 1 and 2, with delays of at most 20 and 30 s | 230 | Stopped | | |
| 2 | Parking; delays of up to 2 minutes | Not recorded | 185,000 receipts after 145 s; stopped | | |
| 3 | Fewer packets; see below | 79.5 | 97 | 178.6 | 10.5 |
| 4 | A deferral counts as a quarter of a completion, with a headroom of 1.25. One queue during uploads | 84 | 102 | 187.6 | 1.9 |
| 5 | Also: after two timeouts a meter waits up to 30 s | 90.5 | 89 | 181.3 | 2.0 |
| 6 | As 4, with [short first dials](../experiments/first-dials/README.md) | Half done after 63 s; stopped | | | |
| 7 | As 3, with one queue, and returns at two rates during a surge | 60.7 | 111 | 173.8 | 57 |
| 8 | Parked meters resume at 2,500 a second instead of 6,400 | 63.6 | 94 | 159.2 | 15 |
| 9 | A meter with a proof in progress returns early | 61.5 | 92 | 155.1 | 5.1 |
| 10 | Returns after a surge at 3,800 a second instead of 3,000 | 58.4 | 90 | 150.1 | 2.5 |

From run 3 on, every finished round was published with eight exact totals and a receipt for every meter that stayed online, with one server killed for 30 s at half of the receipts. Servers used
4.9 to 5.3 ms per meter, and at most 1.85 GiB a machine.

**A cap on the delay is a floor under the load.** With 85,000 meters waiting and delays of at most 30 s, 3,800 returned each second, whatever the replica could serve. The cap must cover the queue.

**Run 3** changed five things at once:

- The listener closed a deferred connection with the client's hello unread. That sends a reset, so a dropped deferral was never sent again, and the meter retried within a second. It now reads the hello first.
- Connection attempts without an answer back off by seconds from the second one on. A refused one still fails over at once.
- Only a connection that completed a download, a check-in or an upload counts toward the rate. Polls and failures had raised it as the useful work fell.
- A meter that the upload queue defers keeps its connection. That saves a handshake, and the occupied slot holds back further meters. Before, the listener never filled, and that queue grew without limit.
- A download is one write instead of five, the last message of the handshake shares a packet with the first request, and no `close_notify` is sent.

**The surge.** When 100,000 meters connect to a replica in the same second, the network's queue grows to seconds. Packet samples showed repeated SYNs, repeated answers to them, and resets for dials
that had been given up. A replica then completes about 500 check-ins a second instead of over 3,000. I guessed that its returns should be paced for the capacity after the surge (run 4). That was wrong:
the returning meters fed the surge, which lasted 45 s instead of 24. Nor did a steeper backoff in the client help. The surge was as long, and a tail of meters that no server knew of kept check-in open for another 30 s (run 5).
Dials too short for a second SYN made it worse (run 6). What ends a surge is a server that takes meters out of it. So near returns follow the low measured rate, and only those more than 15 s ahead follow the rate that
is expected afterwards (run 7).

**One queue.** During uploads the waiting meters return at 2,000 a second, and the listener's own queue added as much again, which cost 2.6 deferrals per receipt. A deferred connection now goes to the end of the
first queue. In run 7 that also sent there the meters that had lost a connection in the first seconds of the phase, hence its receipt wait. Those losses came from resuming 6,000 parked meters in one second, which overflowed the network's queue
for 15 s; a slower start ended that (run 8). A meter with a proof in progress now also returns after about 2 s (run 9). The build of run 9 took 19.7 s for `reference.toml`, with a server killed for 10 s.

### 5. A short surge

On one machine, `reference.toml` left 60% of the cores idle for ten seconds of its check-in. Each replica had deferred about 7,500 meters during the
first seconds, and had spaced them at the 1,000 a second that it completed then. The surge was over long before they returned. A queue of fewer than 10,000
meters is now spaced at 3,800 a second during the first 5 s. The first attempt allowed 10 s and applied to the uploads' queue too. It failed two tests: a long surge
got twice the early returns that it can take, and uploads at ten times the capacity were deferred 3.2 times each.

| Alternating runs of `reference.toml` on three servers, s | Before | After |
|---|---|---|
| The first attempt | 21.5, 19.4, 21.2 | 19.3, 19.2, 19.9 |
| As built, on other and slower machines | 23.8, 25.0 | 22.9, 22.1 |

The round of 300,000 took 141 s in one run with it, against 150 in run 10; the smaller upload came in between.

### 6. Return times that outlasted the uploads

In a timeline of `fleet.toml` on three servers, one of them at half speed, the last 36 s of the uploads ran at 1,100 a second with the servers a quarter busy. A deferred
connection returns to a random replica, but each replica spaced its return times at its own rate. The slow one deferred as many meters as the others, so its queue was twice as long, and in the end it alone fed all three.
A queue that is spaced during an outage has the same fault once the replica is back.

Each replica knows from its state how many uploads the shard lacks, and how fast that number has fallen. It now gives no return time beyond the end of the uploads at 1.25 times the highest rate of the phase, and spreads the
excess over the second half of that time. `TestDeferredMetersReturnBeforeTheReplicasAreIdle` runs three real pacers with 300,000 meters, and one replica down for 30 s:

| Uploads per second of each replica | Idle time, s | Deferred connections per meter |
|---|---|---|
| 1,400, 600 and 1,300, without the limit | 44.9 | 0.54 |
| The same with it | 0.1 | 0.58 |
| 1,300 each | 0.1 | 0.44 |
| 1,800 each | 0.0 | 0.16 |

In a fluid model, the pacer's own memory of 15 s instead of the phase's highest rate left 14 s idle, because it forgets the capacity during the outage. A headroom of 1.1 left 6 s idle in a million, and saved 0.05 deferrals per meter.
On three servers that completed 3,200 uploads a second, the listeners stayed full until the load machines were the limit, with about one deferred connection per meter. A replica verified about 1,040 uploads a second while it accepted 4,000 to 5,000 connections,
and 1,100 at 2,000, so those deferrals cost a few percent. Avoiding them would need the capacity before the first upload.
The fixed 2,000 returns a second for the key are no limit up to about 2,300 uploads a second per replica, because 14,000 parked meters cover the difference.

## Not measured alone

The download window, the limit on unsent bytes and the compute slots were in every run. I have no figure for any of them by itself.

## What remains

- The surge still takes about 24 s, in which a fifth of the fleet checks in. A fleet that is already waiting for the round does not cause one, because the servers pace its return.
- Waiting meters return at a fixed 2,000 a second per replica. That limits a server that could take more uploads, and is too much for a machine with many shards.
- Simulated meters exit with their receipt. The polls of real meters for the result, at most 2,000 a second per replica, are in none of these runs.
- A meter on its first boot may contact the coordinator, and then shares its listener with the committee.
