# The promises, checked with checkpoints on the key holders

**Problem.** [Receipts](checkpoints-on-key-holders.md), the round's clock, the closing rules, degraded replicas, downloads and unknown outcomes were
redesigned after the [last check](promise-check-with-batch-sums.md). A reviewer that wrote none of them read them, and judged histories of real processes with `tools/stress`.

**Result.** In 115 rounds with 40,528 receipts, no published round lacked a receipted update, had a wrong or thin total, or repeated a version, and no disk had a
sampled plaintext. Reading found two bugs, which are fixed. The fleets had 500 to 568 meters on four cores of an overloaded machine, so the runs show nothing about
scale. They searched disks and logs but not traffic, and did not test the independence of groups.

## Runs

| Commit | Run | Rounds | Published | Receipts |
|---|---|---|---|---|
| 2ca75501 | `random_faults.py`, seeds 101 and 102 | 28 | 13 | 8,146 |
| 2ca75501 | `gray_faults.py` | 7 | 7 | 3,424 |
| 683d6d88 with both fixes | `upload_faults.py`, seed 1 | 6 | 3 | 2,075 |
| 683d6d88 with both fixes | `three_sites.py` | 4 | 4 | 2,000 |
| 981d9980 | `random_faults.py`, seed 103, and seed 104 with five replicas | 28 | 21 | 12,241 |
| 22dee48a | `random_faults.py`, seeds 105 and 106 | 29 | 12 | 6,665 |
| 22dee48a | `upload_faults.py`, seed 2 | 7 | 5 | 3,024 |
| 22dee48a | `gray_faults.py` and `three_sites.py` | 6 | 6 | 2,953 |

The random runs had 22 power cuts of all servers. Their other rounds were replaced before the uploads, or abandoned by the script's operator.

In `upload_faults.py`, 30% of the key holders are absent and no meter presents its receipt. Five rounds lost about 30 receipts from a majority of every group, and each
ended as `unknown` within 2 s. With one current disk per group, or after a kill or a power cut during the uploads, all eight rounds published 560 of 560 updates.
With 30% packet loss at one replica, 2 and 7 of 490 charged meters got no receipt.

## Findings

1. **A key holder read a missing checkpoint file as the zero ID,** which gets any tally, so it could endorse a manifest without the uploads that it had acknowledged.
   A damaged file excluded it from every later round. The record is now created with the ticket, and its loss excludes the member from that round only.
2. **`unknown` was written into the planner's cached result** of a spoiled round, so its reason grew with every step, and outlasted the doubt.
3. **The stress checker missed a planted plaintext,** because its fixed windows of a quantized update had too few distinct bytes. It now takes the next window with enough,
   and detects all 23 alterations of `doctor_history.py`. The runs on 2ca75501 preceded that.
4. **The operator's checker failed seed 101,** because it counted a replaced round against `resume --rounds 1`. The product [returns that allowance](bugs/replaced-round-uses-allowance.md)
   by design. The same history passes the corrected checker, which still detects its five alterations.

## What can still omit a receipted update

Each case needs old disks in majorities of a shard and of the coordinator, with their witnesses erased.

| Case | Effect |
|---|---|
| Some of a checkpoint's 41 key holders are stolen or restored from a backup, and 60 members without its ID endorse | The round is published, unless 20 unknown IDs or a presented receipt end it first |
| The disks predate the uploads, and no meter presents a receipt | The round is reported as replaced even if it was published, and its step is trained again |

A reboot of a key holder loses nothing, because it stores the ID before it acknowledges it.

## Changed fault tests

| Test | Verdict |
|---|---|
| `TestMeterIsActiveUntilItRetries` | It had lost its 20 waits in the queue. They are restored on a TLS connection, and fail without interim responses |
| `TestPauseOfTheLeaderEndsNoPhase`, 5 s instead of 10 | It is lower by design: the straggler period is deleted, and the longest backoff after that pause is 2.4 s |
| `TestPhasesWaitForDelayedMeters` | Its limits are the same. The case of last round's meters that have yet to connect went with its rule |
| Old disks of both groups | It accepts either evidence. A new case requires that of the key holders, and `powercut_test.go` that of a presented receipt |
| `TestDiskOfACopyWithTheSameAddressesIsRefused` | It now excludes a command without a stored commit index, which `TestDiskOfACopyDoesNotReplaceACommandWithoutACommitIndex` covers |
