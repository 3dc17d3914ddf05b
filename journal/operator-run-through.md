# Deploying from the manual alone

## Problem

Every procedure in [operations.md](../docs/operations.md) had been run only on one machine, by its authors. A model that
had written none of the project and read none of its source followed the manual and `--help` on separate machines, at
commit e7f2cc7. No person at a utility has tried it.

## Setup

Four servers of 2 cores (one a spare) and one 8-core AMD EPYC machine for the operator and 600 `blindcohort meter`
processes. All were virtual machines without systemd, on a tunneled network with round trips of at least 2 ms. The authority
was on a sixth machine. Each meter had 92 days of generated hourly readings, so the run says nothing about accuracy.
One shard, the default schedule, and `plan --fleet-size 600 --online-count 600 --slot-count 1`. Everything ran once.

## The run

| Round | Event | Result | Time in `status` |
|---|---|---|---|
| 1.1 | None | Published, 600 of 600 receipts | 48.0 s |
| 1.2 | The machine of the shard's leader and a coordinator follower was destroyed during check-in. Both replicas were replaced on the spare, in 0.27 and 0.36 s | Published, 600 of 600 | 31.8 s, since the last change of leader |
| 1.3 | Rolling restart of all three machines during upload. `operator wait` returned 0.3 to 0.5 s after each start | Published, 600 of 600 | 8.3 s, since the last change of leader |
| 1.4 | None | Published, 600 of 600 | 26.9 s |
| | Task 2 with `--restore` from a backup; no round was run with it | Accepted | |
| 3.1 | A task of 8 slots with `--discard-models`. All meters were restarted, with the destroyed machine still in `--server` | Published, 600 of 600 | 38.9 s |

The meters' machine was saturated at times (load average 820), so the round times mostly measure it. Receipts of rounds 1.1
to 1.3 verified, one through the replacement and one with the destroyed machine listed first. The exports from the cluster and from
the backup were identical. Not tried: systemd, a reboot, adding a shard, renewing certificates, and rebuilding a lost cluster.

## Resources

[meter.md](../docs/spec/meter.md#memory-and-cpu) has round 3.1 by role. Over rounds 1.1 to 1.4, with `GOMAXPROCS` at 8:

| Costliest role held | Meters | Peak MiB, median (range) | Goal |
|---|---|---|---|
| Ordinary | 230 | 28.5 (27.8 to 31.1) | 32 |
| Range verifier | 56 | 28.9 (28.2 to 31.4) | 96 |
| Key holder | 314 | 40.4 (30.2 to 49.8) | 96 |

An ordinary meter has only 1 MiB to spare in the worst case. It used 30% less CPU time with `GOMAXPROCS=1`, and a key holder
44% less; the cause was not profiled. The coordinator's replicas peaked at 540 to 699 MiB and the shard's at 157 to 185 MiB.

## What went wrong

Only the first one made a command fail.

| Observation | Change |
|---|---|
| `authority enroll` refused the concatenated outputs of `meter init`, at the second header | It skips repeated headers |
| Just after `replace-replica` succeeded, `status` showed healthy replicas as `unreachable: not polled yet`, and the shard without a majority | Remaining members keep their last status |
| A destroyed machine was described as `context deadline exceeded` | `no response before the timeout` |
| A task with other model shapes was refused with "discard them explicitly" | The message names `--discard-models` |
| Causes in the meter's log ended with `\n` | Trimmed |
| The deployment's commands omitted `operator pause`, which its text advised, and never resumed | Steps 4 and 6 |
| No command for starting or restarting without systemd, and no figures for a pilot | Added |
| The replacement mixed commands of the offline machine and the operator, and covered only one replica of a machine | Labeled, and extended |
| `status` showed 610 meters of 600, seven `refused` slots in a healthy round, and 8.3 s for a round of 26.3 s | Explained in the manual. A round's time is still only what the last leader observed |
| The replacement shard replica had no connections a round later, while the others had 213 and 387 | Documented. Meters move only when their replica fails or they restart; nothing rebalances them |
