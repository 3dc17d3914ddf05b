# The promises, checked again with the proofs

**Problem.** Proved uploads and deals, checkpoints, loss detection, leases and the rule for lagging followers came after the
runs of [history-checker.md](history-checker.md) and [machine-faults.md](machine-faults.md). A model that wrote none of that code
repeated them, and judged each history with `blindcohort check` against [the promises](../docs/promises.md).

**Result.** No run lost a receipt, published a wrong or thin total, or leaked. The check is still not clean: one round on separate
machines failed `min_receipt_fraction` because of a fault in the product (finding 1). No limit or seed was changed.

The machines were virtual, with 8 AMD EPYC cores each. Commit ee97a06 has the last changes to the servers, 7d1a27c adds one to the
meter's timer, and 4ce9bf1 precedes both.

## Seeded bugs

All nine patches of `.ci/mutations` apply unchanged. On 4ce9bf1 and on ee97a06, the checker reported every expected violation for
each, and none for the unmodified build on their three scenarios.

## Runs on one machine each

Random runs are `random_faults.toml --random-faults` with 20 rounds per seed. In nine of the 22, every round also had nine dishonest
meters, covering all six behaviors.

| Commit | Run | Rounds | Faults | Totals | Included receipts | Thin slots | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7d1a27c | Seeds 737 and 739 to 747 | 200 | 370 | 400 | 147,734 | 200 | No violation; finding 5 |
| 7d1a27c | `disk_faults`, `server_faults`, `committee_outage` | 13 | 16 | 26 | 15,577 | 13 | No violation |
| ee97a06 | Seeds 717 and 719 to 727 | 200 | 378 | 400 | 147,807 | 200 | No violation |
| ee97a06 | Nine scenarios | 34 | 31 | 75 | 55,887 | 62 | No violation |
| 4ce9bf1 | Seeds 701 and 702 | 40 | 82 | 80 | 29,418 | 40 | No violation; finding 3 |
| 4ce9bf1 | Nine scenarios | 30 | 27 | 65 | 49,897 | 57 | One round never ended: finding 2 |

The nine scenarios are `small`, `dishonest`, `thin_churn`, `all_refused`, `committee_loss`, `committee_outage`, `server_faults`,
`disk_faults` and `meter_faults`. The 400 random rounds on the two later commits had 68 committee outages and 12 GB of disks to search.
`traffic` and `requests` have their evidence from `all_refused`: 5.8 GB and 41,439 requests on ee97a06.

## Runs on separate machines

Three machines each ran one replica of the coordinator and of four shards. Four more ran the 40,000 meters of `reference.toml`, with 1%
reboots, 0.5% each of conflicting, stale and truncated uploads, and 20 dishonest meters. In every round 30 key holders vanish during
decryption. Machine faults start during the uploads. A power loss discards unsynced writes, and the witness is removed. A capped disk has
5 MiB/s and 40 operations/s.

| Commit | Fault | Round, s | Roster | Receipts | Of the eligible |
| --- | --- | --- | --- | --- | --- |
| 4ce9bf1 | Power loss of all servers, for 11.5 minutes | **779** | 39,167 | 37,852 | 0.9972 |
| 4ce9bf1 | The disk of five followers is capped | 77 | 39,227 | 37,888 | 1.0000 |
| 4ce9bf1 | The cap lasts through check-in; then four leaders are cut off from their peers, 13 s | 88 | 38,855 | 37,578 | 0.9916 |
| 4ce9bf1 | Power loss of one machine, 10 s | 67 | 39,195 | 37,908 | 1.0000 |
| 7d1a27c | The disk of five followers is capped | 67 | 39,194 | 37,923 | 0.9995 |
| 7d1a27c | The cap lasts through check-in; then power loss of all servers, 3 s | 77 | 39,184 | 36,883 | **0.9703** |
| 7d1a27c | The disk of four leaders is capped until decryption | 81 | 39,179 | 37,909 | 1.0000 |
| 7d1a27c | They are over 7,500 entries behind just before check-in; then four leaders are cut off, 13 s | 89 | 39,157 | 37,924 | 1.0000 |

Every round published 7 exact totals and refused the thin slot, and `check` found no violation in 320,000 sessions. It exited 1 for both
runs, because `disks` had no evidence: it found no known ciphertext in the one data directory that I copied in each last round.

The first round exceeded `max_round_s` by my mistake. I had not synced the configuration files, so the power loss emptied them. Once they
were restored, the round completed from the same data directories, with all 18,000 earlier receipts.

**The rule for lagging followers works.** Three check-ins met followers that were thousands of entries behind. On 7d1a27c both rosters
had the usual size. On 4ce9bf1 about 350 meters were missing. I traced 138, from half of the history: all had begun on a healthy server,
and in those that I read, the bundle's download from it stalled for 12 s or more. That machine's link to a peer timed out soon after, without
an injected fault, so I attribute this to the network.

## Findings

1. **About 1,000 meters queued on one overloaded replica until the uploads closed.** After the power loss, one follower of a shard served
   as early as the leader, and 2 s before the other follower. Of the 1,027 undisturbed meters without a receipt, all but 5 ended on that
   shard. In the 16 that I read, the meter waited 10 s for admission on that follower, got 429, and did the same again. Two rules combine:
   - `Session.Retry` stays on a replica after a 429, except at every third failure. With 10 s per failure, that takes up to 30 s.
   - An attempt counts as active for at most `maxProvingTime`, 10 s. A meter that still waits for admission is then invisible to
     `hasUploadStalled`, and the coordinator closed the phase. The stall timeout was the simulator's 1 s; the default is 5 s.

   These meters had encrypted, so they spent budget. A meter that waits for admission now counts as active, so such a queue
   keeps the phase open. That has a unit test; the run on separate machines was not repeated, and the retry rule is unchanged.
2. **`disk_faults.toml` hung on 4ce9bf1, and I interrupted it after 15 minutes.** After the power loss, one coordinator replica exited
   with "address already in use". Local clusters use ports up to 31,999, these machines' ephemeral range starts at 16,384, and a socket
   was found connected to itself on that port. The other two replicas waited for it, as they must after a reboot. The simulator names a
   server that has ended only at its next fault or at the end of the run, so it waited silently. `check` reports `completion`.
3. **With seed 702, `simulate` failed because one fault never started.** It was due at 52% of the releases. All key holders were paused for
   0.6 s then, and the injector ignores the messages of paused members although they arrive later. The run was not repeated.
4. **A re-elected coordinator leader needed 26 s to lead again**, in the third round on 4ce9bf1. One follower needed a 277 MB snapshot, and
   the link to the other had just timed out. Uploads continued, but `status` showed no receipts meanwhile. I did not establish the cause; [a later experiment](coordinator-recovery.md) found a likely one.
5. **Round 11 of seed 745 gave receipts to only 0.944 of the eligible meters.** The scenario sets no limit. About 38 meters missed a check-in of 1.6 s,
   probably because one replica had been partitioned less than a second before it began. The other 399 rounds are at or above 0.98.

## Repeat after the last fixes

Another language model repeated a short check on one machine, at b470734: 16 random-fault rounds with new seeds and the 5 rounds of
`disk_faults.toml`, with 33 faults in all. Every round was published, and `check` found no violation. These rounds are too small to show whether the
queue of finding 1 now keeps the phase open. On the same commit, the reference round was exact in 44.7 s, and in 50.4 s with 280 meters at their
bounds (one run each, on 32 Zen 5 cores beside that check).
