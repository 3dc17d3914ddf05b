# Spreading a fleet's first connections

## Problem

`million.toml` [gave no result](round-on-separate-machines.md): after 343 s, 752 meters had checked in. A server's network carries about 120,000 packets a second, and a million
meters that dial in one second repeat their SYNs in step. A server can [defer a meter](admission.md) only after its TCP handshake and its hello, which almost never got through.
The same surge cost 300,000 meters 20 s, and 40,000 meters 3 to 4 s. A shard also admitted only 400,000 meters.

## Decision

A meter that starts waits for a uniform time below the *spread*: a shard's first 40,000 meters at 15,000 a second, and the rest at 12,000. That is 2.7 s for the reference round, 24 s for
300,000 and 83 s for a million, and it is part of the round's time. Check-in lasts at least as long. Every other delay that must scale with the fleet derives from the spread.

| Event | Before | Now |
|---|---|---|
| Two dials without an answer | The time so far, at most 30 s | At least the spread. Without a task, the time so far, at most 4 minutes |
| A dial's timeout, in which the kernel repeats the SYN | Doubled up to 256 s | Up to 32 s |
| A replica ends with 17,000 connections | All redial within 30 ms | Within 0.5 to 1.5 s, except those in a proof or an upload |
| All replicas refuse connections | An eighth of the outage, so the fleet returns at eight times its rate | The outage so far, up to the spread |
| Return for the key | A quarter of the phase's age, and at most 2 minutes. A million would return at 3,700 a second per replica, mostly before the key | After the spread and the stall, at 2,000 a second, for up to five spreads |
| Poll for the result | Held if there was room, on a connection that uploads need | Deferred while over 30,000 uploads are missing, to their estimated end plus a uniform part of the spread |
| Return from the listener | At 1.1 times the rate of completion, so a restarted third replica added nothing | At 1.25 times |

The first rate was 12,000 a second for all, estimated from packets: a check-in has about 14, or 17 with the end of its connection, so 4,000 a second should use 60% of a replica's limit.
That was wrong for meters that a replica cannot hold. On [three servers](round-on-separate-machines.md) without AVX-512, a million checked in at 7,000 a second, their retries filled
the network after 20 s, and check-in then stood almost still for two minutes. The rate was therefore halved, until [an overload no longer collapsed](check-in-overload.md).
The measurements below used that first rate.

A simulated meter now starts with the signed task, as a real one has it from any earlier contact. That also saves the task's request of 0.8 KB, which real meters make once per task.

## Measurements

[experiments/scaled-million](../experiments/scaled-million/run.sh) divides the fleet, the rates and the connection limits by 40, so each phase takes its real time on four cores.
For these runs, a policer dropped packets above 9,000 a second for the three servers together. It had no queue, unlike the real network, and so could not reproduce the total collapse. These are single runs.

| Meters | Check-in, s | Roster | Packets dropped | Uploads, s |
|---|---|---|---|---|
| Without a task, so all at once, with the new backoff | 230 to 240 | 24,407 | 922,000 of 2.7 million, until 30 s into the uploads | Stopped |
| With the task | 93 | 24,517 | 13,000 of 1.9 million in the whole round | 169 |

In the second run a server was killed at half of the receipts, for 30 s. The rate of uploads did not change, every eligible meter got its receipt, and the longest wait for one was 3.4 s.
The last meter had the result 237 s after the round, because the uploads ran at twice the 3,000 a second that the estimate assumes.

With `uploadReturnRate` at 75 instead of 50, more meters return than the policer lets through, and it drops a fifth of all packets. The round still ended after 276 s with a receipt fraction of 0.998,
but the longest wait for a receipt was 75 s. Once the first queue had ended, the uploads fell from 165 to 70 a second. The listener paced its returns at three times its capacity: the key and the receipt each counted
as a completion, and my first headroom was 1.5. With one completion and 1.25, the uploads of 14,000 meters took 92 s instead of 97, in one run each.

Packet traces of single meters show what each change saves until the request for the key:

| Change | Packets saved, of about 20 |
|---|---|
| The stored task | 2 or 3 |
| Delayed acknowledgments from the first packet, on both sides | 3: one after the SYN-ACK, and one after each side's first flight |
| Batches of check-ins after 20 ms instead of 50, so that the answer carries the acknowledgment | 1 |

From the dial to the check-in, a server spends about 0.5 ms per meter, half of it in the handshake. A meter spends 0.75 ms, and 0.9 ms on its header's hash.

## A million in one shard

Three shards on the same servers would each need their own buffers, 4.5 GiB in all. One shard's state takes 500 MiB for a million meters, but its snapshot would have 1.4 GB, exceed the log's limit and hold
the state's lock for 7 s. A roster above 400,000 therefore declines snapshots, and stays in the log until its round ends. The memory limit follows the live heap.

## What failed, and what was not built

- **A queue for the result.** The pacer adds a meter's position to its earliest time. The estimated end of the uploads moves earlier about as fast as the queue grows, so by calculation all meters would have
  returned within 6 s. A uniform delay bounds the rate whatever the estimates are.
- **The return time of a receipt also held back verifiers,** once the request for the key had replaced the poll that told them the phase. It now applies only to polls for a later round.
- **A delay in proportion to the meter's ID** needs no task, but would spread the reference round's 40,000 like all 300,000 enrolled.
- **The bundle within the announcement** would save one request, 2 packets and about 0.05 ms. It would need its own resumption, and a way to omit the models that a meter has under another version or must refuse.
- **The check-in before the bundle.** A meter measures its link on the bundle to decide whether it joins.
- **No session tickets.** They add no packet, and a deferred meter saves its check of the certificate with one.
- **A stall that counts only the age beyond the spread** would save 7 s of the million's round. But meters in their backoff are not pending, and return too slowly for a period of 1 s.
  A shorter period with [a proportionally lower count](check-in-overload.md#closing-after-the-spread) does notice them.
