# The dealers' shares outside the log

## Problem

With three servers on 100 Mbit/s and 3,000 meters, key generation took 37 s of a round's 70, and the coordinator's leader was degraded for its own replication.
On three fast servers the last set of shares arrived 0.3 s before check-in closed, so any gain in check-in would have been lost to them.

| Role, in the reference round | Servers' traffic, MB | The protocol's least | Servers' CPU time on loopback, s |
|---|---|---|---|
| 22 dealers upload | 200 | 182 | 0.4 |
| The log replicates that | 400 between servers, and 600 to disks | 0 | 2.3 |
| 100 members download | 295, of which 114 are public parts | 196, for 70 members | 0.35 |
| 21 verifiers per range download | 1,240 | 1,060, for 18 | 1.6, extrapolated from 4,000 meters |
| Members acknowledge checkpoints | Under 10 | | 0.05 per second of uploads for the signatures |

## Options

| Option | Verdict |
|---|---|
| Seeds for more members | A polynomial of degree 19 has 19 free values, which are seeds already |
| Two secrets per polynomial | A degree of 20 fits the certificate's quorum, but decryption would need 40 shares instead of 39 |
| Prove the flooding by projections alone, without sharing its high digits | It saves a third of a share. The proved bound grows about 2^14 times, and every upload by an estimated 7 KB |
| Deal the flooding, 62% of a share, during the uploads | Meters would be charged before its deals are reviewed |
| The coordinator adds the masked shares | A member's check of a deal is quadratic, so it needs each share |
| No spare dealers | It saves 9%, and any dropout among 20 costs another upload after the roster |
| Two copies of each share in memory | 61 MB more, and a double loss still needs the new deals |
| Log the late members' shares before the uploads open | Up to 67 MB on the critical path of every round |
| **One copy in memory, a copy at the member's replica, and the late members' shares in the log** | Chosen; [deals.md](../docs/spec/deals.md#where-the-shares-are-stored) has the rules. 121 MB move between servers, evenly, and 2.2 MB per absent member reach the log |

[An earlier attempt](degraded-replicas.md#the-dealers-shares-stay-in-the-log) rejected this because late members could never catch up. They need at most 30% of the shares, and usually
only the dropouts are late, so waiting for a second without an acceptance makes the log entry small. That second is the price: a replica that dies in it can leave late members without a share. A dishonest
dealer could always do that to the same 30 members, so the worst case is unchanged. Below 70 acceptances there would be more of them, so that review waits for the log.

A replica copies a third of a set per request, also for a member that has come to the wrong replica. Single shares would need 14 requests per member, each with a connection or a round trip.
Meters of 39375743 choose a replica at random, so with only those every replica copies everything: the log's traffic, without its disk writes.

A dealer hangs up when any replica has applied its reference. The proposal therefore ignores the request's context, because its replica would otherwise free a set that the log refers to.
A revealed deal whose shares are lost is discarded, not sent again: members accept each certificate only once, and the same 20 deals would give the same one.
