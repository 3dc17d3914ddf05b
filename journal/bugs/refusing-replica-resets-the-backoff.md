# A refusing replica reset the fleet's backoff

**Found by** a tester of the load path, in one round of 800,000 meters on three servers.

**How it showed.** One server had a disk of 3 MiB/s, so it was degraded and reset its connections. Late in the uploads, when the meters return for the result, the tunnels of the other two saturated.
The inspected one received 110,000 to 150,000 packets a second, nearly all SYNs and resets, and accepted about 40 connections. Half of the SYNs were for the coordinator.
The round stayed in `attest` for over seven minutes, and was published after about 840 s with 770,892 receipts. `status` mostly found no leader.

**Control.** After eight minutes of that, I cut the degraded server off, so that it was silent instead of refusing. The round ended 10 s later. Within 40 s, the inspected server accepted 3,000 connections a second.

**Cause.** [Two rules](../check-in-recovery.md) let a large fleet leave a full network: a backoff of up to five spreads, and single SYNs. Both need unanswered attempts in a row.

1. A refusal restarted both counts. With one refusing replica of three, neither exceeded two.
2. Every two minutes of an outage, a meter asks the coordinator whether its shard has moved. That request had a new session without those rules, which repeated SYNs for 15 s, usually toward the same machines.

**Fix.** A refusal keeps a count of two or more. A count of one still restarts, so a single silent replica causes no backoff. While a large fleet backs off, its request to the coordinator ends at the first unanswered SYN.

| Measurement | Before | After |
|---|---|---|
| SYNs of 200 sessions in minutes 4 to 9, with a spread of 66 s, two silent replicas and a refusing one, in three runs | 1,668 to 1,789 | 222 to 242 |
| Check-ins of 7,500 after 370 s in [the scaled model](../../experiments/scaled-million/run.sh) at 48 Mbit/s, with a dead replica whose resets bypass the queue | 1,983 | 2,482 |
| The same after 200 s, if its resets pass the queue | 2,664 | 2,724 |

The last two rows are single runs on shared cores. That network is too weak for either build to finish its check-in, and the coordinator's traffic bypasses its queue.
[With the fix](../large-rosters-under-faults.md#the-repetition), the round of 800,000 recovered by itself, but **its network was still saturated for five minutes.** That remains a known issue.

**Cost.** With two silent replicas and a refusing one, an uncharged meter returns as late as after a silent outage of all three. A meter of a large fleet whose shard has moved silently misses that check if it draws a silent replica of the coordinator, and repeats it two minutes later or after its backoff.

**Tests.** `TestRefusingReplicaDoesNotResetTheCongestionBackoff` and `TestLargeFleetAsksTheCoordinatorForAMovedShardWithOneSYN` fail without their parts of the fix.
