# Upgrading a running cluster by the changelog

## Problem

Tests open the files of earlier releases, but nobody had followed the upgrade steps of [CHANGELOG.md](../CHANGELOG.md) with running programs.
A model that had written none of the code did so, from release 80f7871. No person at a utility has tried it.

## Setup

One 32-core machine that other jobs kept busy, so the times mostly measure it. Three coordinator replicas and one shard ran on three loopback
addresses, without systemd. There were 450 `blindcohort meter` processes, which all read one file of 92 days of generated hourly readings. The policy was
`plan --fleet-size 450 --online-count 450 --slot-count 1`. `plan` accepts 360 meters, but the release threshold of 350 would then often refuse the slot.

The released binary published one round. Training was then paused, the servers were upgraded, the old policy file was signed again, the meters
were upgraded, and training was resumed. That was done twice, before and after the change of the ciphertext's layout.

## Results

| | To 28ef685 | To 1d841d0 |
|---|---|---|
| The released binary's round | 16.5 s, 450 receipts | 15.0 s, 450 receipts |
| The exported model, before and after the upgrade | Identical bytes | Identical bytes, also under the new task |
| Every meter's `secret`, `credential` and old receipt | Identical bytes | Identical bytes |
| Every meter's spent epsilon before the upgrade; after it; after the next round | 0.627; 0.627; 0.904 | 0.627; 0.627; 0.904 |
| `receipt verify` of one old receipt, after the next round | Proved | Proved |
| The upgraded meters were idle for | 50 s | 5 minutes |
| From `operator resume` to check-in | 0.5 s | 0.4 s |
| The first round | 17.0 s, 450 receipts | 8.6 s, 450 receipts |

In the first run, the old default schedule became the new one by itself, and the versions met in these ways:

| Program | Against | Result |
|---|---|---|
| Old meter, old `status` | New servers | "this server speaks wire version 3, and the request has version 2: upgrade blindcohort on this device". The meter repeats that every 5 s |
| New `status`, new `receipt verify` | Old servers | "the server does not speak wire version 3: upgrade blindcohort on the server" |
| New meter | Old servers | No message at all; see below |
| Old `meter status` | A ledger that the new meter had written | "format version is 3, this build supports 1 and 2" |

[Deploy](../docs/operations.md#deploy) was then followed with 1d841d0 and the same fleet. Its first round was published in 8.5 s with 450 receipts, and one of
them was verified. [Add a shard](../docs/repair.md#add-a-shard) was followed with c375319 until the shard served, without meters.

Not tried: systemd and the kernel's settings, separate machines, old and new servers in one group, a policy that the new release refuses, weather,
and a fleet that exceeds the servers' connections, whose meters sleep during the pause.

## What went wrong

| Observation | Change |
|---|---|
| A new meter logged nothing in 40 s against old servers, and `meter status` pointed to that log. It took their 404 for an answer | It logs the version and reports `unreachable`. Checked with c375319 |
| The changelog said that `max_connection_count = 6000` restores a shard's former memory limit of 0.9 GiB. By the code's formula it gives 1.14 | It names settings that do |
| The steps did not mention the open-file limit, or that old meters log errors until they are upgraded | Added |
| The manual's example put two shards on three machines, while `plan` asked for one | The example has one, and the manual has a section on [server machines](../docs/operations.md#server-machines) |
| Against old servers, `status` names the version for each replica, but then advises to start or bootstrap them | [Fixed](bugs/remedy-for-older-servers.md) |
| Directly after `operator wait` had succeeded, `status` showed an outage of the shard, because the leader's last poll was older | [Fixed](bugs/status-showed-an-ended-outage.md) |

## From 7ec67bb to 711883f, after the change of the meters' requests and the servers' witnesses

Another model followed the shortened manual twice, with six servers and 600 meter processes on eight cores. The meters read 110 real London homes, whose dates were shifted
to the present, and a year of weather was published. The policy was `plan --fleet-size 600 --online-count 600 --slot-count 1`, and `--training-time` was 12 s.

| | The old policy file, with the witnesses kept | A new plan, with the witnesses deleted as by a reboot |
|---|---|---|
| The released binary's rounds | 36 and 31 s, 600 receipts each | 36 s, 600 receipts |
| From the start of the new servers until `operator wait` returns | 0.5 s | 0.2 s |
| The exported model, before the upgrade and under the new task | Identical bytes | Identical bytes |
| The next step | 3, after 2 | 1, as the changelog says |
| Every credential and old receipt | Identical bytes | Identical bytes |
| Every meter's spent epsilon before the upgrade; after it; after the next round | 0.904; 0.904; 1.120 | 0.627; 0.627; 0.904 |
| The first round | 36 s, 600 receipts | 30 s, 600 receipts |
| `receipt verify` of every old and new receipt | 1,800 proved | 1,200 proved |

In the first run, `authority task` warned that the old pilot's 128 draws end after 16 days. A later round lost one replica of each group to SIGKILL during the uploads, and then a second one,
which restarted on its witness while the first stayed down. All 600 receipts of that round verify.

| Observation | Change |
|---|---|
| The changelog said that meters keep their forecasts, but all 600 changed: by 3.3% in the median home and at most 26%. The new fine-tuning is the likely cause. The median's error on the next 48 real hours was 0.226 kWh before and 0.224 after | The changelog says that they are computed anew |
| Old meters log `round failed` against the new servers, and `meter status` keeps listing that failure | The changelog names the log line |
| The `secret` files of 85 meters changed in the first round, presumably because they became key holders and the file lists the files that must exist. All public keys stayed the same | None |

Not tried: systemd, separate machines, several slots or shards, and an upgrade during a round.
