# The round's speed with proofs

## Problem

Proofs of uploads and deals, checkpoints of receipts and the rule for lagging followers were all added without a run of the
reference round. The first one was exact and receipted every eligible meter, but took 65 s against 36 s for release 0.1.0, on
32 Zen 3 cores. The question was how much of that is not the proofs' own arithmetic.

## What the profiles showed

CPU seconds in one round each. The host was contended in the first two runs, which raised system calls and scheduling by up to a third.

| | Release 0.1.0 | With proofs | After the change |
|---|---|---|---|
| Meters: proofs and witnesses | | 601 | 579 |
| Shards: verifying proofs | | 105 | 102 |
| Shards: checking header hashes | 9 | 46 | 20 |
| Shards: handlers of the three new requests | | 17 | 17 |
| Shards: comparing checkpoints | | 2 | 2 |
| Coordinators: everything | 29 | 38 | 31 |

The proofs' arithmetic is 706 of the 828 CPU seconds that the second run added to the first.

## The one change

One evaluation of the header hash checks a batch of any size, and costs about 3 ms. The proofs spread the uploads over three times as
long, so a replica gets 70 a second, and a batch of 30 ms held only three.

| Delay | Header checks, CPU seconds | Receipt wait, 99th percentile, s |
|---|---|---|
| 30 ms | 46 (one run) | 0.12 to 0.14 |
| 100 ms | 20 (one run) | 0.18 to 0.20 |

The gain is 5% of the servers' CPU and 1.6% of the machine's. In the round's time it is smaller than the spread between runs.

A longer delay alone would limit large models. Only 18 of their uploads fit the admission window, so a batch of 64 never fills, and
a replica would admit at most 18 per delay. A batch is therefore also full at half of the window. That limit was computed, not measured.

## Suspects that were cleared

| Suspect | Evidence |
|---|---|
| False refusals by followers at peak | 468 answers of 503 to meters, against 469 in the release, with one server killed in each |
| Failed or repeated proof attempts | 38,158 verifications for 38,063 receipts, with 1% of the meters sending a duplicate |
| Checkpoints every 50 ms | 2 CPU seconds in the shards. The coordinators' whole CPU time rose by 3 to 10 seconds. |
| Deals of 16 MB | Key generation takes 1.9 s instead of 1.2. The coordinator's peak rose from 884 to 911 MiB, but one of six runs with 12,000 meters reached 1,078 MiB. |

## Tried and not kept

The cores are 85% busy in check-in and upload, in the release too. We guessed that the simulator's limit of one computation per core
left them idle. These are single runs with 12,000 meters and no faults.

| Change to the load processes | Busy in upload | Round, s | Receipt wait, 99th percentile, s |
|---|---|---|---|
| None, on a contended host | 84% | 28.1 | 0.18 |
| None, with the header delay of 100 ms | 85% | 21.6 | 0.23 |
| 6 computations per 4 cores | 88% | 22.5 | 0.22 |
| 8 computations per 4 cores | 89% | 23.0 | 0.47 |
| 4 more threads | 84% | 26.1 | 0.32 |
| Computations not locked to a thread | 84% | 23.3 | 0.18 |

Twice as many runnable computations as cores still leave a tenth idle, and only take time from the servers. The host's noise is larger
than any of these effects, and the cause of the idle time is unknown.

## What is left

The prover is over a third of all CPU time. A check-in overlaps with nothing, and neither does key generation, which takes 28 s on
household links. Each ciphertext still crosses the network to three replicas. On LTE-M, the 44 KB that the proofs add cost a full segment 33 s.
