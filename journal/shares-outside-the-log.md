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
only the dropouts are late, so waiting for a second without an acceptance makes the log entry small. A replica that dies in that second can leave late members without a share. With over
21 of them that [can stall a round](bugs/lost-replica-stalled-decryption.md), so a review with under 79 acceptances waits for the log.

A replica copies a third of a set per request, also for a member that has come to the wrong replica. Single shares would need 14 requests per member, each with a connection or a round trip.
Meters of 39375743 choose a replica at random, so with only those every replica copies everything: the log's traffic, without its disk writes.

A dealer hangs up when any replica has applied its reference. The proposal therefore ignores the request's context, because its replica would otherwise free a set that the log refers to.
A revealed deal whose shares are lost is discarded, not sent again: members accept each certificate only once, and the same 20 deals would give the same one.

## Choosing the dealers

The key waits for the twentieth of 22 dealers. With unequal uplinks that is one of the slowest, and the sets that trickled in kept resetting the timeout after which others were asked. With equal uplinks of
10 Mbit/s nothing arrived within that timeout, so all 100 members were asked, to no avail. The replicas now extrapolate each transfer, and the planner replaces only those that a new dealer would overtake.
Asking everybody after a second would be simpler, but would add up to 650 MB to a round whose dealers are merely short of CPU time. Canceling the slowest transfers would save
bytes, but a refusal makes a dealer either start again at the next revision, or give up for the round.

## Results

These are three alternating runs each on four cores of a shared machine. The second column adds only these two changes to the first.

| Case | Before | After |
|---|---|---|
| Three servers on 100 Mbit/s, 3,000 meters: deal and review, s | 53.0; 39.4; 44.5 | 17.8; 17.3; 16.8 |
| The same, whole round, s | 84.5; 72.8; 78.5 | 47.8; 46.5; 48.3 |
| 500 meters, lognormal uplinks with a median of 10 Mbit/s and a sigma of 0.7: deal phase, s | 21.3; 18.4; 21.0 | 9.5; 9.4; 8.0 |
| The same with equal uplinks, which need over 9 s for that roster's shares | 11.2; 11.0; 11.7 | 9.4; 9.6; 9.8 |
| The same, server CPU time, s | 13.5; 12.1; 14.2 | 8.7; 9.6; 11.1 |
| 4,000 meters on unlimited links: whole round, s | 24.4; 20.5; 21.3 | 21.4; 23.1; 23.8 |
| The same, server CPU time, s | 27.8; 22.0; 23.6 | 22.6; 23.5; 23.7 |
| The same, peak memory of a server, MiB | 369; 372; 365 | 265; 312; 294 |

On unlimited loopback links no time is gained: the uploads alone vary from 12 to 15 s in both builds. In single runs, the storage alone took the narrow servers' round from 70.3 to 47.5 s, and changed nothing
on household links. The estimates alone took the lognormal deal phase from 22.1 to 8.7 s.

These are single rounds of 500 meters from `three_sites.py`, in seconds. Meters of 39375743 also completed rounds with a site that lost power, and with a rolling restart.

| Fault | Before | After |
|---|---|---|
| None | 13.7 | 11.2 |
| A follower's site loses power in the deal phase | 24.2 | 24.7 |
| The leader's site loses power in the review | 34.2 | 34.5 |
| A follower has 10 Mbit/s; the leader has 30 Mbit/s | 22.0; 18.7 | 19.9; 17.6 |
| A follower loses 10% of its packets | 17.8 | 12.5 |
| The leader has 10 Mbit/s toward the meters, for two minutes | 125.3 | 125.0 |

In the last row neither build degraded the leader, [because](review-of-shares.md#the-slow-review-after-a-degradation) another replica still was degraded from the preceding round, and the review waited for the members that were downloading from it.
On a new cluster that fault took 11.2 s, against 16.0 s at e744b39b. A replica that is killed early in key generation costs about a
second on fast links, and by estimate one more upload of shares on household links, which the log did not cost.

## What remains

| Option | Estimated gain | Why not |
|---|---|---|
| Members download their shares during check-in | 0.15 s of the reference round, 0.5 s on household links, and 4 s with narrow servers | Another request and a cache of 2.5 MB per member, for 1 to 8% |
| Fewer bytes for the verifiers | Their pages cost 3.7 of the servers' 172 CPU seconds on separate machines | 75% of a record is its count proof, which its signature covers, and 18 of the 21 copies are needed |
| Fewer round trips around the key and the result | About 0.2 s with 30 ms between sites | With 80 ms, a whole round of 500 meters took only 1.9 s longer than without delay |
| Split a deal's values among 60 dealers | Two thirds of a household's upload time | It needs another proof, and three times as many members that are present |
