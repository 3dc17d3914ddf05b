# Rosters above 400,000 under faults

## The question

A shard takes no snapshot of a roster above 400,000, and archives at most 500,000 receipts. One machine cannot run such a round in the time of a test.
Does a round of that size stay exact, and does the group recover, if a replica is replaced or emptied, all servers lose power at peak, a disk is slow, or a machine fails silently?
Do the next rounds run without a false loss of state? Three servers, one spare and 24 load machines of 8 cores answer it.

## Results

These are single runs of commit c4c58164, on virtual machines whose tunnels take a core and carry packets of up to 60,000 bytes. Runs with † had the fix for [the withheld snapshot](bugs/pending-replacement-withholds-the-snapshot.md).
The simulator found no wrong total in the rounds marked as exact. The other runs were stopped before their reports.

| Meters | Faults | Result |
|---|---|---|
| 530,000, 2% dropouts | A replacement, and then an emptied voter | Published in 265 s. **The voter waited for the end of the round** |
| The next round | Abandoned at the start of its uploads | No receipt, and no false loss of state |
| 430,000 | A replacement, and then two emptied voters | **The shard never recovered.** † It recorded the loss and refused the round |
| The next round † | A silent power loss of all servers at 70% of the receipts, and 105 s of outage | Exact after 504 s. No meter was charged without a receipt, but the last 700 arrived over three minutes |
| 800,000 † | An emptied voter; a silent leader for 30 s; a disk of 3 MiB/s | The voter served again after 22 s. **[The network saturated](bugs/refusing-replica-resets-the-backoff.md)** for eight minutes. The inspected shard process took up to 2.7 GiB |

The same machines then formed three clusters, each with 40,000 meters. A *mixed* fleet has 35% on 1 Mbit/s and 15% on 100 kbit/s.

| Case | Round, s | Receipts | Charged without one | Totals |
|---|---|---|---|---|
| Mixed meters of release 39375743 | 69 | 39,930 | Not reported | Exact |
| All disks at 60 operations and 5 MiB a second | 38 | 40,000 | 0 | Exact |
| All disks fall to 12 and 1 MiB during the uploads | 162 | 40,000 | 0 | Exact |
| Two servers' packets to the meters are dropped for 87 s | 104 | 39,998 | 2 | Exact |
| Each server adds 20 to 120 ms, and loses 2% | 56 | 40,000 | 0 | Exact |
| The links fall to 250; 100 Mbit/s during the uploads | 52; 163 | 40,000 | 0 | Exact |
| They fall to 20 Mbit/s for 40 s, and then have 500 | 72 | 40,000 | 0 | Exact |
| Mixed, 100 Mbit/s, and one server silent for 20 s | 342, with 8 leaders in each group | 39,952 | Not read | Not read |
| Mixed; the links fall to 45 Mbit/s for six minutes, and then have 100 | 609, with 30 leaders in each group | 39,790 | 21 | Exact |

In the last row, a link of under half the supported minimum carried only a quarter of its possible uploads. Each server accepted 1,800 connections a second, probably from the meters that were charged before the link fell,
whose [retries cannot slow down](goodput-floor.md#limits). The uploads recovered at 100 Mbit/s.

On one machine, 3,000 meters all got receipts with 10% of their packets lost. With only the servers' outbound links at 10 Mbit/s, they repeated their uploads, and a tenth had a receipt after a minute.
The probable cause is that batches become rarer only when the inbound window is saturated.

The limit of 256 rounds of evidence was not reached, because that run was stopped after 60 rounds.
An independent tester later ran 262 rounds of 320 meters. `receipt verify` proved a receipt of each of the last 256, and reported the other six as published but no longer kept.
The answers were the same after a power cut of all servers, after one replacement in each group, and after the other replicas had lost their disks in turn.

## The repetition

Does the round of 800,000 with a degraded server complete with the fix for [the backoff](bugs/refusing-replica-resets-the-backoff.md), and have the other fixes slowed the reference round? Three servers and 24 load machines answer both.

**The network still saturates, and now recovers by itself.** In one run of commit 82c7a578, one server's disk fell to 3 MiB/s at a tenth of the receipts. Near the end of the uploads, the other two stopped answering for most of five minutes.
The round was published after 762 s, of which `attest` took 271, without cutting off the degraded server. It had 725,699 receipts of 800,000, against 770,892 before. The simulator had not reported four minutes later, so the totals and the number of
charged meters without a receipt are unknown.

The reference round with its killed server is no slower. Commit 82c7a578 took 20.5, 19.0 and 20.1 s, in alternation with 21.5, 19.5 and 26.3 s for c4c58164, all with exact totals.
They left 0, 2 and 8 eligible meters charged without a receipt, against 0, 1 and 0. The first three machines were the servers, whatever their hosts' load.
