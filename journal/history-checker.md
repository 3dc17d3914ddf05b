# The history checker

## Problem

The simulator checks its own runs, with the product's constants and its own bookkeeping. A wrong constant
or a shared misunderstanding passes both. `blindcohort check` was written separately, by a model that wrote
none of the servers, the meter or the simulator. It reads only the recorded history, and restates the
thresholds (200, 7.1 sigmas, 60, 39, 18) and the privacy formulas from the documents.

The separation mattered twice while seeding bugs. The simulator reported "passed" for a round that
duplicate uploads had spoiled, since its scenario required no release. It also passed a run in which replicas
served old bundles, which meters refused with only a warning. The checker failed both.

## Does traffic depend on the group?

| Option | Verdict |
|---|---|
| Require equal sizes and request sequences | Not built. Faults, retries and sortition make honest sessions differ, and it says nothing about timing |
| Rank test between groups, over all sessions | Not built. Scenarios tie groups to ID ranges, and ID ranges to links, bursts and faults. A meter also keeps its link rate, so its 200 rounds are not 200 samples |
| Permute labels by Monte Carlo | Not built. A false-alarm rate of 1e-6 over thousands of features needs billions of permutations |
| **Pairs of adjacent meters, one signed score per pair, Hoeffding's bound** | Chosen. It holds for any distribution, and for any correlation between a meter's rounds |

The features are the attempt count, sizes, range offset, path, delay and duration of each route, and each of
the first 256 bytes of its first request. With the union bound, the limit on z is about 7, so a leak shows only with
50 or more pairs; with fewer the check reports no evidence. On synthetic data with all the confounders above it
is silent, and finds a shift of one sigma in 200 rounds of 1,400 meters, and of a quarter sigma in one round of 40,000.

A wrong guess, corrected before the first run: the contribution's weight looked like a hidden label. But a
learner that is late under CPU load has weight 0 and slot 0, so timing causes that label. Slots are compared
only between updates of weight 1.

## Searching for plaintext

A run has thousands of secrets in a dozen encodings each, and gigabytes of traffic. The scanner indexes each
32-byte needle by one word per alignment and reads only aligned words: 2.2 GB/s on one core with 20,000 needles.
A search that finds nothing proves nothing if the files are compressed or encrypted, so disks and traffic count as
evidence only if the same search finds a ciphertext that a meter uploaded.

A group index is too short to search for. The `requests` check shows that a request holds nothing beyond its
path, body and four headers, and `independence` tests the paths and bodies.

## Seeded bugs

`.ci/mutants` applies each patch to a copy of the source. Three of the nine were not caught as intended at first.

| Bug | Violated checks | First attempt |
|---|---|---|
| Acknowledge before fsync | `totals`, `inclusion` | Missed. With a 200 ms fsync on a loaded machine, the writes were durable before the power loss arrived, so nothing was lost. The scenario now delays fsync by 2.5 s |
| No deduplication | `totals` | Caught, but by `gate`: even without the check of the header sum, key holders found the counts impossible and released nothing. Two defenses must go before a wrong total is published |
| Quorum of 50 | `quorum`; `outage` if the round ends within the partition | `outage` alone depends on timing; the count of endorsers does not |
| Gate at 150 | `thin-slots`, `gate` | |
| Fetch of the meter's own model | `independence`, `versions` | |
| 20 ms of delay per slot index | `independence` | Under load it showed even in the number of upload attempts (z = 10) |
| Stale bundle | `versions` | |
| Update in a header and in the log | `logs`, `traffic`, `requests` | |
| Half the noise | `noise` | |

## Runs on the real system

All ran on 12 cores of a 32-core machine whose load average was 100 to 700, where a small round took 10 to 60 s.

| Run | Rounds | Faults | Result |
|---|---|---|---|
| `random_faults.toml --random-faults`: seeds 1 to 4 with 40 rounds, seed 5 with 26, seed 6 with 14 | 200 | 358 | Clean: 400 totals, 148,496 receipts, 200 thin slots, 26 committee outages. Checked in 45 s and 580 MB |
| The same on a later build: seeds 7 to 10 with 15 rounds | 60 | 111 | Clean |
| Seed 5, first attempt | 26 | 45 | `completion`: round 26 hung (bug 1) |
| `server_faults.toml`, first attempt | 2 | | Round 2 hung (bug 1) |
| The eight small scenarios, from `small.toml` to `all_refused.toml` | 31 | 29 | Clean |
| Meters and key holders restored from empty and old disks, with drift and learned slots | 5 | 4 | Clean |
| `small.toml` with `--cluster`, and two `--join`ed directories on one machine | 2 | 1 | Clean |
| `reference.toml` | 1 | 2 | Clean: 13,171 pairs. Checked in 11 s and 400 MB |

Seeds 1 to 4 ran before the fix of bug 1 and before histories had metrics; seeds 5 and 6 after.

## Bugs found

No run lost a receipt, published a wrong total or leaked.

1. **Check-in hung with half of the meters missing.** A fault at the start of a round delayed the directive to
   one shard, which still announced the previous round's seal. Meters correctly reported that round as missed, and the
   simulator took this for the end of their session. The history showed it directly: 139 of 258 meters in one part had
   made no check-in, and those inspected had only seen the old round announced. The bug was in the simulator, whose
   author had found it too; a real meter loops. The same seed passes with the fix.
2. **Dealers were asked on a timer, even when the cores were the bottleneck.** Under load, rounds reached "0 of 20
   deals; 100 were asked", and a round of 760 meters moved over 2 GB. It cost time and broke no promise. More dealers are now
   asked only when deals have stopped arriving.
3. **Traffic capture broke the metrics listener**, which it wrapped as if it used TLS. The checker reported "no
   evidence" for `metrics`, where a checker without evidence counts would have passed.

## Final runs

All used commit 938b7f9, on 26 cores at a load average of 50 to 150. Each ran once, and `check` found no violation.

| Run | Rounds | Faults | Totals | Included receipts | Thin slots | Other evidence |
|---|---|---|---|---|---|---|
| `random_faults.toml --random-faults`, new seeds 101 to 105 | 200 | 360 | 400 | 148,014 | 200 | 33 committee outages, 148,213 version changes, 4.2 GB of disks |
| The same with seed 106, short enough to capture traffic | 3 | 6 | 6 | 2,237 | 3 | 2.6 GB of traffic, 30,151 requests |
| The eight small scenarios | 31 | 29 | 66 | 46,959 | 47 | 4 committee outages, 2.9 GB of traffic |
| `reference.toml` | 1 | 2 | 7 | 38,061 | 1 | 13,171 pairs |

`.ci/mutants` caught all nine seeded bugs, and the unmodified build passed their three scenarios.

With seed 104, `simulate` itself failed, because one of its 71 faults never started. That fault was to kill a minority
during round 5's model fetch, but the previous round's fault kept a minority down for the whole fetch, so it had no target.
The random schedule can thus contain a fault that cannot run. The run was not repeated; its 40 rounds and 70 faults are counted above.

Three late changes to tests were reviewed, and no assertion is weaker. The overload test accepts 410 for its complaint, but
still fails, by its timeout, on a server that answers 410 and ignores the complaint. The coordinator simulation's `phaseAge` equals the
value that a zero start time gave. Three fault tests left the short runs, so CI runs them only without the race detector; they passed once with it.

After the last change to replication, 200 more rounds (seeds 301 to 305, 377 faults) ran on commit bdb7151. Every check
with evidence was clean but `outage`, which flagged round 40 of seed 305: it was published during a partition of 70 key
holders. The history shows that those members were not cut off. They sent 40 of the 60 stored endorsements and 44 of the
64 stored releases, so the quorums were real. The fault was a partition from other meters, which has no effect because
meters exchange no traffic. The history does not record the peer of a partition, so the checker took it for an outage.
The run was not repeated, and neither the checker nor the schedule has been changed for it.

## What it does not check

Process memory; that the published models follow from the totals; secrets in encodings other than plain integers,
floats, decimal text, hexadecimal and base64; the order of events across machines.

The simulator now starts such a blocked fault when another one ends. With that change seed 104 ran all its faults
and passed.
