# The promises, checked with batch sums

**Problem.** A shard's log now holds sums that only one replica has computed, meters are admitted at the rate of completion, and phases close
on what the servers see. A language model that wrote none of that code recorded histories under faults, judged them with `blindcohort check`
against every row of [the promises](../docs/promises.md), and read the changed tests. It also required receipts for 0.98 of the eligible meters.

**Result.** On 21a02f9 every promise held. No published round lacked a receipted update, had another one, or had a wrong or thin total. No search found a secret, and
no honest meter was listed or suspected. Every published round had its share of receipts. One delay, finding 7, was bounded in 906f23a, and [the check was repeated](#the-check-repeated-on-906f23a) on that commit.
Earlier commits had one broken promise and one false accusation, both under seeded memory faults, and rounds with too few receipts: see [the findings](#findings). No limit or seed of a failed run was changed.

All machines were virtual, with 8 cores each.

## Runs on one machine each, on 21a02f9

| Run | Rounds | Faults | Exact totals | Included receipts | Lowest share |
| --- | --- | --- | --- | --- | --- |
| `random_faults`, seeds 1941 to 1946; the even ones with six dishonest meters | 120 | 278 | 240 | 88,716 | 0.990 |
| Eleven of the shipped scenarios: `small`, those with faults, churn or dishonest meters, and `all_refused`. `server_faults` ran five times | 59 | 68 | 116 | 78,096 | 0.999 |
| A selective dealer, and 30 key holders lost at each step, some with power losses | 16 | 24 | 32 | 12,017 | 0.999 |
| Twenty cuts of one link, in one direction or both | 20 | 20 | 40 | 15,200 | 1.000 |
| Every meter at `max_participations`, with abnormal retries | 4 | 3 | 8 | 3,040 | 1.000 |
| Every meter uploads to all three replicas at once, with power losses | 3 | 2 | 6 | 3,600 | 1.000 |
| The seeded faults below | 30 | 238 | 60 | 35,998 | 0.998 |

The searches covered 7 GB of disks and 10 GB of traffic. `.ci/mutants` caught all ten seeded bugs.

A separate build seeded these faults, and a script restarted every server that ended:

| Fault | Count |
| --- | --- |
| SIGKILL after summing: before the proposal, within 4 ms of it, or after the commit | 33 |
| A flipped bit in the proposer: a ciphertext, either sum, a record or the digest, before and after each comparison | 118 |
| In an entry: after the proposal's check, on reception, before and after the check on sending, and before the write to the log | 49 |
| In one replica's copy, before or after the check that precedes `Apply` | 26 |
| In one replica's round key, also while meters fail over to it | 12 |

A copy that is corrupted before it is written stops its replica again at every start, so that replica needs an empty disk. As a control, the same
bit was flipped in both sums, which no guard can see. On 21a02f9 the check of the headers refused all three rounds. On 13b1309 one such round was
published with a wrong total, and `totals` reported it.

## Runs on separate machines, on 21a02f9

Three machines ran the servers, and six the meters. A power loss discarded the machine's unsynced writes. Every round had a selective dealer and
invalid uploads, and lost 30 key holders.

| Meters | Faults | Rounds | Round, s | Exact totals | Included receipts | Lowest share |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000, one shard | Power loss of one server for 10 s, or of all for 3 s, twice each, after 45% to 90% of the receipts | 4 | 25 to 36 | 28 | 151,731 | 0.998 |
| 8,000, two shards | Six cuts of 20 s: each link both ways, and in one direction | 17 | At most 16 | 51 | 132,328 | 1.000 |
| 8,000, two shards | Power loss of all servers between check-in and the uploads | 4 | 12 to 14 | 12 | 31,140 | 1.000 |
| 8,000, two shards; 10% upload to all replicas | Six power losses of all servers, seven of one, 20 seeded kills and 289 flipped bits | 12 | At most 24 | 36 | 93,384 | 0.999 |

## A shard on old disks

The eleven cases of [the previous check](promise-check-after-fixes.md#a-shard-on-old-disks) ran again, with four more restores within 150 ms of the seal.
On 21a02f9, twelve rounds were refused and three were published with all 1,200 updates. Each following round was exact. `check` did not know of the
restore, so it reported up to three things about a *refused* round. That is [fixed](bugs/checker-blames-right-refusal.md).

- `completion`, because the round had enough receipts.
- `inclusion`, which the previous check left unexplained. A verifier keeps the records that it fetched before the loss, and completes its range from the
  restored shard, so it attests to the union. In one history on 13b1309 the range had 549 receipts and the shard had lost 242. A verifier that started after the
  restore attested to 307, those that had finished before it to 549, and the others to counts between. No key holder endorsed or decrypted.
- `receipts`, on earlier commits: the simulator had discarded a receipt in transit, the shard then lost the upload, and the meter's next request got 410.

## Findings

The runs on one machine were made on 13b1309, c375319, 62bbac9, 72b26fb and 21a02f9, each with six new random seeds from 1901 up. Those on separate machines were made on all but c375319.

1. **One flipped bit forked a replica, on 13b1309.** `Apply` refused a batch whose local copy did not match its digest, and the replica kept serving.
   A round was published with 1,200 contributors and 1,183 receipts, and another stalled. Fixed in 3d3e7d1; see [batch sums](batch-sums.md).
2. **A record that changed before the digest stalled the round** at its verifiers. Fixed in 3d3e7d1.
3. **Meters did not ask another replica for a round key that they had refused, on c375319.** A flip meant for batches hit a directive, and 211 of 1,200 meters sat out. Fixed in af308b5.
4. **A replica with such a key listed 31 honest meters as faulty, on 62bbac9,** when they failed over to it. Fixed in 72b26fb.
5. **Check-in closed on the meters of a replica that only its peers could reach, on 72b26fb.** In round 3 of `server_faults.toml`, a replica was cut from its meters for 3 s.
   It still answered the coordinator, so nothing held the phase open. Check-in closed after 2.6 s without 137 of 1,200 meters, below the scenario's own limit of 0.95.
   They were not charged. The scenario passed on the three earlier commits, so the failure depends on timing. Fixed in 21a02f9: that check-in lasted 4.4 s in all five runs.
6. **After a real power loss, uploads closed before waiting meters noticed it, on 72b26fb.** A held request gets no reset, and the meter gives up after 10 s. All servers lost power
   as the uploads opened, and the round was sealed 7 s later, just before those requests timed out. It lacked 2.7% of the eligible meters. Those that I sampled had not been charged.
   Commit 21a02f9 waits 12 s if more than 3.5% are missing, so a loss of 2% to 3.5% remains possible. The same schedule of power losses then passed, but I did not confirm
   that it met the same moment, and my four aimed losses came before the uploads.
7. **That wait of 12 s started again at every brief sign of a failover, on 21a02f9.** With 5% of the roster missing and a shard's leader partitioned for 2 s, one random
   round kept its uploads open for 40 s. Seven further rounds with those faults took 8 to 31 s, except one that I stopped after 45 s. A debug build showed `isFailingOver`
   true for an instant, seconds after the partition had healed; I did not establish why. By the code, only three quarters of the round timeout bounded the delay. It cost time only.
   Fixed in 906f23a, which ends the wait 12 s after the last arrival. The cause of the brief signs is still unknown.

Other results that were not clean:

- Three of the 600 random rounds, on 13b1309 and 62bbac9, gave receipts to less than 0.98, the lowest to 0.916. Each followed a fault that took 30 to 70 key holders offline at the previous round's
  publication, and their rosters were short by about that many. Check-in now lasts under 2 s there. That scenario sets no limit.
- When a link is cut during the uploads, the count of active uploads still includes meters that have receipts from other replicas. That held one round open for 9 s more.
- On 13b1309, one case with seeded kills reached 0.953. I had started it beside another simulation on the same machine, and 56 meters checked in too late. I had raised its
  rate of kills, because the first run had only one. `.ci/mutants` failed once there on a port in use, on a machine whose ephemeral ports had been extended down to 16,384.

## The check repeated on 906f23a

Commit 906f23a adds one condition to the rule that closes the uploads. A second language model, which wrote none of the code, repeated the runs once,
with the same limits and new random seeds. No published round broke a promise or had receipts for less than 0.98 of the eligible meters.

| Run | Rounds published | Exact totals | Included receipts | Lowest share |
| --- | --- | --- | --- | --- |
| One machine each: the runs of the first table, with `random_faults` at seeds 1951 to 1955 | 230 of 232; `all_refused` has the other two | 462 | 222,189 | 0.982 |
| The faults of finding 7, 16 times, on machines that also ran meters of another run | 16 | 32 | 11,436 | 1.000 |
| Separate machines, 40,000 meters: power loss of one server, or of all, twice each during the uploads | 4 | 28 | 151,784 | 0.999 |
| Separate machines, 8,000 meters: six link cuts of 20 s | 17 | 51 | 132,309 | 1.000 |
| The same fleet: power loss of all servers shortly before the uploads or as they opened, twice each | 4 | 12 | 31,129 | 1.000 |
| The same fleet: four power losses of all servers, three of one, 23 seeded kills and 357 flipped bits | 12 | 36 | 93,422 | 1.000 |

- **Finding 7.** The uploads closed 11.6 to 12.1 s after the last receipted upload in 15 rounds, and 3.3 s after it in one. The phase lasted at most 18.1 s.
- **Old disks.** Twelve rounds were refused and three were published with all 1,200 updates. Each following round was exact. About the refused rounds, `check` reported
  `completion` six times, `inclusion` twice and `receipts` once. That receipt had answered a duplicate request of the simulator; the shard then lost the upload, and the meter later got 410.
- **The lowest share.** In the first round of one run with seeded faults, 22 of 1,200 meters got 410 at check-in, within 0.2 s of its close. They belonged to a group that arrived
  about 1 s after the rest, for a reason that I did not establish. The commit does not change check-in.
- `.ci/mutants` caught all ten seeded bugs, and all three rounds of the control with both sums flipped were refused.
- The run of `random_faults` with seed 1956 had not finished when I stopped collecting, and is not counted.

## Changed tests

| Test | Judgment |
| --- | --- |
| `lostcoordinator_test.go`, `TestOwnLossSkipsEveryVersionThatMayBePublished`, `TestForgottenTaskNeedsAnOperator` | As strict or stricter. The first no longer looks for the log message, which the shard's cases still do |
| `closing_test.go` | Stricter, but one case is inverted on purpose: 1% of active uploads used to hold the phase open. Up to 3% can now be cut off after their charge, so the rule alone does not ensure 0.98. Its planner now starts as an established leader, which changes no expected time; a takeover has its own cases |
| The coordinator's simulation | It accepted any refusal for too few uploads: a minimum of half or of 1.2 times the right one passed. It now compares the outcome with the shards' count, and both fail |
| The simulator's rule on suspicions | Weaker by design. It excuses every meter without a receipt, not only one that rebooted. No run on 21a02f9 gave that warning |
| The two tests of timer slack, at nice 1 instead of 10 | As strict, by reading: Linux applies the same slack at any positive value, and the limits are unchanged |

Not tried: more than 40,000 meters, real meter processes, slow links on separate machines, and memory faults in the coordinator or elsewhere in a shard's state.
