# The promises, checked with the early seal

**Problem.** After the [last check](promise-check-with-spread-arrivals.md), check-in became faster, rosters above 3,300 began to seal 0.1 s after their last connected meter,
and the upload window became adaptive. The bundle moved into a poll's answer, meters pooled their buffers, dealers' shares stayed in their log entries, and verifiers
fetched range pages at the seal. A tester that wrote none of this recorded what meters sent and received while real server processes failed, and checked the histories.
It repeated that on c27f703d.

**Result.** No complete history violated a promise. The checkers detected all 23 and 5 doctored histories in both passes, and `.ci/mutants` caught its 13 seeded bugs in both.

| Pass | Rounds | Published | Receipts | Faults |
|---|---|---|---|---|
| First, on 78ef844b and 15003e64 | 120 | 83 | 238,976 | 208 |
| Second, on c27f703d | 119 | 87 | 248,278 | 192 |

A stress script's fault counts once, although most strike several servers.

## Promises

| [Promise](../docs/promises.md) | Evidence on c27f703d |
|---|---|
| A receipt is durable on a majority, and a result has each receipted update exactly once | Each published round had the totals of the meters with receipts. None of the 13 rounds whose receipts were removed from a majority was published |
| Dishonest meters corrupt no round | `dishonest.toml`, and 167 dishonest uploads in the stress runs; no invalid upload got a receipt |
| No total has fewer than 200 contributors | Every slot under 200 was refused, and most runs had a group of 199 |
| A round decrypts one contributor set | 5,587 decryption messages |
| No server stores or sees a plaintext | Searches of disks and logs in every run, and of 2.6 GB of traffic in one |
| No server learns a group | `independence` on up to 13,185 pairs of meters, and 36,513 parsed requests |
| Versions rise strictly | 114,933 version changes in the simulator's histories, besides the stress runs |
| Below quorum a round waits, and then completes once | Five committee outages that ended. With 59 key holders no receipt was issued, and with exactly 60 the round was published |
| Noise and budgets | Every encryption was charged within its budget, and the noise was at least the policy's |
| Tasks, listed addresses and released formats | Only that no meter encrypted after its task's expiry. Go tests cover the rest |

## Runs on c27f703d

| Run and seed | Meters | Rounds | Published | Receipts | Faults |
|---|---|---|---|---|---|
| `reference.toml`, with its own seed | 40,000 | 1 | 1 | 38,062 | 2 |
| `--random-faults`, 5206 | 5,000 | 8 | 8 | 38,987 | 16 |
| `random_faults.toml` with traffic, 5207 | 760 | 3 | 3 | 2,230 | 10 |
| `dishonest.toml`, 5209 | 3,000 | 3 | 3 | 8,970 | 2 |
| Aimed faults in the simulator, 5205, 5208 and 5214 | 4,200 | 14 | 14 | 57,409 | 38 |
| `random_faults.py`, 5202, and 5212 with five replicas | 568 | 23 | 14 | 8,333 | 46 |
| `random_faults.py`, 5213 | 3,608 | 8 | 4 | 14,169 | 26 |
| `smoke.py`, and `upload_faults.py`, 5201 | 560 to 1,250 | 7 | 5 | 4,545 | 5 |
| Aimed faults on the stress harness, 5203 | 560 | 24 | 20 | 10,998 | 20 |
| The same, 5204 | 4,000 | 17 | 15 | 58,769 | 16 |
| Old disks on whole groups, 5211 | 560 | 11 | 0 | 5,806 | 11 |

- **Aimed faults** struck in check-in, roster, deal, review and certify, among the last uploads, at the seal and in attest. Every group's leader was killed, paused,
  partitioned, cut off from the meters, or given an old or empty disk, or all servers lost power. Most of these rounds also lost 30% of their key holders or more.
  On the harness, 2% of the roster never uploaded, so the closing rule ended each upload phase. At most 7 charged meters had no receipt in a published round.
- **Old disks on whole groups** were copied at 62% of the receipts, and restored on all replicas of one shard, both shards, the coordinator or all groups, around the seal.
- Besides those 13 rounds, 13 were `unknown` after a majority of the coordinator restarted, and the script's operator abandoned five. The last one is the first finding.

## Findings

1. **Below quorum, the status named the verifiers instead of the key holders.** One round of seed 5204 issued no receipt, and was abandoned at its timeout, "waiting for verifiers
   to attest to the ranges (0 of 2)". The first guess was the partition at its seal. The history shows another cause: 41 of its 100 key holders were among the absent 30% of the meters,
   so only 59 stored checkpoints. Only five verifiers attested, and none of them had uploaded; the others were still waiting for their receipts. The outcome is as promised, but an operator would
   look in the wrong place. In seed 5214, two such rounds were published when their key holders returned after 45 s, one of them with the same partition.
2. **`check` reported `inclusion` for such a round if it never completed.** It compared attestations with the receipts that meters hold, even without a result. The first attempt at seed 5214
   removed 40 key holders for good, and two more dropped out, so its third round could not complete and was interrupted. `check` then reported `completion`, rightly, and `inclusion`, for 1,969 attested
   contributors whose receipts were withheld. The tables omit that attempt, and have the same scenario without dropouts.

Both are fixed, and each fix has a unit test that fails without it. The two seeds were not run again.

1. While the attest phase has uploads whose receipts are withheld, the status and the timeout's reason say "key holders to store the checkpoint (59 of 60)". No transition changed.
2. `inclusion` reports "no evidence" if a range has more attested contributors than receipts, the round never ended or was abandoned, and no key holder sent a gate or release message.
   Every other mismatch is still a violation. Skipping all rounds without a result would be shorter, but would miss a receipt that the attestation omits.

## Runs on ff8b7155

After both fixes and a change to a constant of the narrowband turns, another tester that wrote none of the code repeated a smaller check with new seeds.
No complete history violated a promise, and `check_history` detected all 23 doctored histories.

| Run and seed | Meters | Rounds | Published | Receipts | Faults |
|---|---|---|---|---|---|
| `--random-faults`, 6306 | 4,000 | 5 | 5 | 19,435 | 13 |
| `random_faults.toml` with traffic, 6307 | 760 | 3 | 3 | 2,235 | 6 |
| A sampled task with `--random-faults`, 6311 | About 1,200 of 4,000 | 4 | 4 | 4,586 | 10 |
| `narrowband_turns.toml` with traffic, 6310 | 600 | 1 | 1 | 533 | 0 |
| Key holders below quorum, 6314 | 4,200 | 2 | 1 | 4,057 | 2 |
| `random_faults.py`, 6302 and 6313 | 568 and 3,608 | 25 | 14 | 24,065 | 51 |
| `smoke.py`, and `upload_faults.py`, 6301 | 560 to 1,250 | 7 | 5 | 4,473 | 5 |
| `gray_faults.py`, with its own seed | 500 and 3,600 | 8 | 8 | 9,989 | 8 |
| Total | | 55 | 41 | 69,373 | 95 |

- Eight rounds were `unknown` after a majority of the coordinator restarted, and two after old disks removed their receipts. The script's operator abandoned three.
- **Gray faults** dropped 10% to 30% of the packets of a leader, a site or a shard leader's public port, or limited that port to 5 Mbit/s. At most 5 charged meters had no receipt in such a round.
- **Seed 6314** removed 41 key holders for 45 s, and then 42 for good. Both times the status named the key holders and their checkpoint. The first round was published when they returned.
  The second was interrupted after 130 s, so `check` reported `completion`, and nothing else. It listed no unchecked round, so only the unit test covers the new case of `inclusion`.
- **The narrowband run** has one round and one group, so `check` exited with 1 because it had no evidence for `versions` and `independence`. It found no violation.
- **`inclusion` is as strict as before for every round with a result.** The new case excludes a round that is published, refused or `unknown`, has a released slot, or has a gate or release message.
  Within that case, it does not notice an omitted receipt if the range also has more contributors than receipts. Such a round has decrypted nothing.

## What the histories do not cover

- All processes shared one busy machine. Traffic was searched only in rounds of at most 760 meters, and process memory was not searched.
- Loss and rate limits struck one server or site at a time, with at most 3,600 meters. No run congested the network of all servers, and none recorded whether connections were deferred.
- Faults follow a poll of the status, so some landed one phase late. None can be placed within the 0.1 s before the seal.
- The stress scripts' power cuts erase witnesses, and only the simulator's discard unsynced writes.
- No run had wrong clocks, an upgrade, a change of members or the TypeScript client.
- Narrowband meters ran in one round without faults, which does not show that their turns rotate.
- `reference.toml`, `dishonest.toml`, the aimed faults, five replicas and `.ci/mutants` were not repeated in the check of ff8b7155.
