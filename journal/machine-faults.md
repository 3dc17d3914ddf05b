# The promises under faults of real machines

**Problem.** On one machine, power loss and partitions are emulated inside the process. These runs use real ones.

Three virtual machines of 8 AMD EPYC cores, with the tunnelled network of [scale.md](scale.md), each ran one replica of the
coordinator and of four shards. Three more ran the 40,000 meters of `reference.toml`, with 1% reboots and 0.5% each of conflicting,
stale and truncated uploads added. In every round 30 key holders vanish during decryption. The machine fault starts at a fifth of the
receipts. A power loss discards unsynced writes, and the witness directory is removed. Runs 1 to 4 used 938b7f9.

| Run | Fault | Round, s | Receipts | Of the eligible |
| --- | --- | --- | --- | --- |
| 1 | Power loss of the machine with four leaders, 5 s | 56 | 37,947 | 1.0000 |
| 1 | Power loss of all servers, 3 s | 46 | 37,957 | 0.9999 |
| 2 | Three leaders cut off from their peers but not from meters, 13 s | 56 | 37,857 | 1.0000 |
| 2 | Four leaders paused, 13 s | 54 | 37,963 | 1.0000 |
| 3 | The machine with three leaders destroyed | 52 | 37,948 | 0.9997 |
| 3 | Its replacement starts with an empty disk | 63 | 37,906 | 0.9983 |
| 3 | Power loss of another machine, 15 s: the replacement is needed for every commit | 42 | 37,939 | 1.0000 |
| 4 | The disk of three leaders capped at 5 MiB/s and 40 operations/s | **118** | 37,852 | 1.0000 |
| 4 | Clocks jump by +26 h, +7 min and -26 h; a third of the meters are 2 h behind | 61 | 36,928 | **0.9715** |
| 5 | The same cap on all five leaders, with both changes below | 61 | 37,843 | 0.9997 |
| 5 | The same clocks; the cap ends after check-in | 64 | 37,967 | 1.0000 |

Every round published 7 exact totals and refused the thin slot. No server crashed. `blindcohort check` found no violation in any
run, over 440,000 sessions. `traffic`, `requests` and `outage` can have no evidence on a running cluster. In runs 1 and 2 `disks` had
none either, so `check` exited 1: I had copied the disks only after the rounds, when no ciphertext is left. Runs 3 to 5 include
copies from the upload phase.

## Two findings, both about availability

**A slow leader kept its shard for 80 s.** It handed over only if it trailed the commit index. One follower was behind and was fed
from the same slow disk, so nothing was committed without the leader. It now compares itself with its fastest follower. In run 5 all
four shards changed leaders within about 3 s. `TestSlowLeaderHandsOverWhileAFollowerIsBehind` pins it.

**Run 4 failed `min_receipt_fraction`.** The clocks were not the cause. After the cap ended, one follower
still announced the previous round for 16 s. It made progress, so it kept serving, and about 1,080 meters missed check-in. They spent
no budget.

I tried making a follower stop serving once it needs 10 s to reach the leader's commit index, until it needs under 2 s. With that,
run 5 passed, although its timing differed, and one fleet round took 95 s on other machines. But that round's receipt fraction fell
from 0.9995 to 0.9944, and a shard briefly counted as unavailable in run 5. Two runs were too little evidence for a change of when
replicas serve, so it is not adopted. [lagging-follower.md](lagging-follower.md) describes the rule that was.
