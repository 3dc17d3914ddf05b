# Degraded replicas

## Problem

Heartbeats are small, so a leader stayed elected behind [a slow link](bugs/leader-with-a-slow-link.md) or [a wrong MTU](bugs/leader-behind-an-mtu-black-hole.md). With 10% packet loss at the
coordinator's leader, a round of 500 meters was still generating its key after 660 s, and `status` called that leader healthy. The leader alone cannot tell its own slow link from overload.

## Design

Each member compares its peers with each other, and a majority decides. [replication.md](../docs/spec/replication.md#degraded-members) has the rules.

| Option | Verdict |
|---|---|
| Every member reports its rates, and the leader compares scores | Not built. A restarted process has no memory of its flapping, and a lossy leader receives few reports |
| The kernel's busy time of each socket | Not built. It would exclude scheduling delays, but only Linux has it, and a proxy or the simulator's link hides it |
| Large probes of a fixed size | Not built. They would saturate a network that is slow everywhere |
| Probes that grow with the queued commands | Chosen. An overdue probe bounds a link from above, and a returned one bounds the reference from below |
| A degraded replica stops `Serving` | Not built. Every wait for a whole group would then last as long as the suspicion |
| It resets the meters' connections | Chosen. A 503 needs a handshake on the bad link, and leaves transfers in progress there |

## What failed

- **The leader handed over by itself.** At 1 Mbit/s it sent four requests to campaign in 12.6 s before one took effect. That round took 39.8 s, against 23.7 s with the
  leader dead. Once the followers started the election, it took 29.2 s against 29.4 s.
- **Ratios alone did not exclude overload.** At a load average of 150 on 32 cores, the tests that run many clusters in one process marked dozens of healthy replicas, apparently because single goroutines waited for seconds.
  No test failed. Evidence must now exceed 20 times the lateness of the observer's own timer. The next run marked none, but it had fewer tests, and a load average of 105.
- **A dead machine cost 14% of the receipts.** With 3,000 meters and a silent death at 40% of the receipts, 426 meters were charged without one. A meter whose write had timed out dialed the same replica again,
  for a doubled timeout of 8 s, and the uploads had closed by then. That dial now has 1.2 s plus two handshakes. Three such rounds then gave every charged meter a receipt.

## Results

Seconds for one round of 500 meters, of which 10 drop out, from `DROPOUT_PERCENT=2 gray_faults.py`. Each cell is a single run on a new cluster, on four cores of a machine with a load average of 100 to 200.
The fault starts 1 s before the round. The history check passed in every run. † means that no replica was marked, and a count in parentheses gives the receipts where fewer than 490 arrived.

| Fault | Coordinator's leader | Its follower | Shard's leader | Its follower |
|---|---|---|---|---|
| Dead, without a reset | 16.5 | 13.3 | 13.5 | 13.5 |
| 5% loss | 17.9 | 15.0 | 14.5 † | 13.3 † |
| 10% loss | 16.3 | 13.7 † | 13.7 † (489) | 12.7 † (485) |
| 30% loss | 19.5 | 21.5 | 19.0 (485) | 20.2 |
| 1 Mbit/s | 15.3 | 14.0 | 14.7 | 18.9 |
| 10 Mbit/s | 13.7 | 16.2 | 21.8 | 22.4 |
| 30 Mbit/s | 18.5 | 18.9 † | 17.2 † | 16.4 † |
| 100 Mbit/s | 26.8 | 28.5 † | 12.7 † | 17.5 † |
| Packets above 1,400 bytes dropped | 10.5 | 10.7 | 14.0 | 12.9 |
| 1 s per fsync | 9.3 | 9.0 | 9.4 | 9.4 |
| Stopped for 400 of every 500 ms | 10.8 | 10.1 | 15.7 | 9.7 |
| Killed every 2.5 s | 9.0 | 9.0 | 8.8 | 9.0 |

The rows for loss, rates and the MTU run without segmentation offload, which costs CPU time. Every cell is within 30 s of the dead row, and all but the coordinator's two at 100 Mbit/s are within 10 s.
There, the reference probes on four busy cores are probably seldom six times as fast. A shard's replica at 10 Mbit/s is marked 4.5 s into the uploads, and the phase then waits 8 s for its meters.

Before the closing rules changed, a dead leader took 23.7 s, a link that was down for 1.5 of every 3.5 s took 28.5 s at the coordinator's leader and 29.4 s at a shard's follower, and a follower that rebooted
every 2.5 s took 24.0 s. Rounds of 40,000 and 300,000 meters on three servers of 8 cores, with a killed machine, marked no replica.

## The link to the meters

The probes missed a shard replica with 10% loss, which TCP repairs before a probe is overdue, and any fault on the public port alone. Meters choose replicas at random, so
each replica now samples its own, and the members compare those shares as they compare disks. The suspicion, its majority and its duration are unchanged.

| Evidence | Result |
|---|---|
| The count of pending meters | Not built. Anyone can raise it, and at 10% loss it differs only in the last second of a phase |
| Loss, sampled once per accepted check-in or upload | Built first. It marked the replica in two of three lossy rounds, and only as the uploads ended |
| Retransmissions, polled on the first 256 authenticated meters of the round | Kept. It marks a lossy shard replica after 2 to 7 s, mostly before the uploads. **It saw no rate limit,** probably because a full queue on the sender's own interface causes no retransmission |
| A round trip above its minimum | Not built. The coordinator's leader queues the dealers' shares in every healthy round |
| The share of those meters that are in a transfer | Kept. It marked every rate limit. The other replicas are then nearly idle, so they have room for the meters |

The first version with retransmissions closed the uploads without 6 of 490 meters, apparently those whose reset the link had dropped. A degraded replica's last pending count now holds for
the 8 s of a silent one. That is most of the remaining cost of a fault that shows only during the uploads.

These are seconds for single rounds of 500 meters, as above. "Unmarked" is a build that did not mark the replica, and parentheses count the meters that were charged without a receipt.

| Fault | Unmarked | Now | That server dead |
|---|---|---|---|
| 10% loss at a shard's leader | 16.2 (1); 13.3 (1) | 14.4 | 13.9 |
| 10% loss at its follower | 16.0; 13.4 | 13.3 | 13.4 |
| 10% loss toward the meters, at a shard's leader; at its follower | | 16.0; 12.5 | 13.9; 13.4 |
| 10 Mbit/s toward the meters, at a shard's leader | 21.6; 21.5 | 18.9; 18.4 | 13.9 |
| 1 Mbit/s toward the meters, at its follower | 35.4 (5); 38.6 (1) | 18.7; 19.7 | 13.4 |
| 10 Mbit/s toward the meters, at the coordinator's leader | 46.8; 98.9 | 15.7; 16.1 | 16.0 |

A fault goes unnoticed if it starts after most sampled meters have finished, or if more than a sixth of the fleet's own links are affected too.
Stolen keys that supply a fifth of one replica's sample can get it degraded. A group never degrades more members than it can spare.

## Moderate loss is only reported

Those rounds had idle servers. In a reference round on separate machines, a server whose host was starved overflowed its own queues during the uploads, and was degraded while it still
verified as many uploads as the others. Its 13,000 meters then reconnected, which stopped all uploads for 2 s. A round with 10% loss in which no replica was marked took 18.5 s, no longer than a healthy one.
The first 256 meters were also a biased sample: they arrive within 0.1 s, so they are those that have lost nothing, and a lossy replica was marked at the worst time, after the uploads had opened.

The sample is now uniform, its loss counts only until the uploads open, and a replica is degraded from a mean of 20% retransmissions. From 3% on, `status` names it in a warning.
These are seconds with 10% of one machine's sent packets lost, at an MTU of 60,000, on servers of two cores. The machine led the coordinator, and mostly the shard too.

| Rule for loss | 12,000 meters | 20,000 meters | 20,000, with loss from the uploads on |
|---|---|---|---|
| A third of the first 256 have lost 5% | 20.4; 18.2; 18.7 | 31.6 | 26.5 |
| The same on a uniform sample, before the uploads | | 35.9 | 23.8 † |
| A mean of 20% on that sample | 14.4; 15.2; 13.9 † | | |

No rule at all would be simpler. With 500 meters and 30% loss toward the meters of a follower, it took 26.7 s and charged 4 without a receipt, against 19.5 s and none.
A loss of 10% measures as 13 to 16% at that MTU, because lost handshake packets count only as retransmissions, and a first threshold of 15% marked it. Unmarked, such a replica
costs up to one charge in 490 without a receipt. Loss that starts during the uploads is reported in the next round.

The worst rows above were then repeated at 78ef844b, once each, on a machine with less load. The history check passed, and all 490 meters got a receipt in every run.

| Fault | Round, s | That server dead, s |
|---|---|---|
| 30% loss at the coordinator's follower | 11.0 | 14.4 |
| 100 Mbit/s at the coordinator's follower | 17.5 † | 14.4 |
| 30% loss at the shard's leader | 14.3 | |
| 10% loss at the shard's follower | 11.7 † | 12.0 |
| 10 Mbit/s at the shard's follower | 18.5 | 12.0 |
| 1 Mbit/s toward the meters, at the shard's follower | 19.0 | 12.0 |

## The dealers' shares stay in the log

The 22 sets of shares are 200 MB, and replication moves 400 MB. In a profiled round on busy cores, receiving, writing and applying them took about 6 s of CPU time over the three replicas. The reference round on three servers takes 238 s of it.
The shares travel during check-in, and everything from the roster to the certificate took 0.6 s of that round's 26.5 s. None of these options was built then; [a later design](shares-outside-the-log.md) combines the first with a log entry for the late members:

| Option | Estimated gain | Why not |
|---|---|---|
| One copy in the receiving replica's memory, and digests in the log | 270 MB and 4 s of CPU time | One restart loses a third of the deals. After the certificate, a member that has not reviewed yet could never get its key share |
| Copies in a majority's memory | 130 MB and 3 s | Rolling restarts or a power cut after the charge have the same effect. With only 60 acceptances, losing 22 of those members would then stall the round |
| Either, over the peers' HTTP connections | | The probes would no longer see the backlog, so a slow coordinator replica would keep its key holders |

A dealer's 9.1 MB are unchanged too. Only 19 of its 100 shares can be seeds, and smaller shares need a smaller modulus, and so a new deal proof.
