# Naming the meters whose proofs fail

## Problem

A refused upload does no harm, but its meter is stolen or broken, and an operator must be able to revoke it. A revocation is
permanent, so an honest meter must never be listed. A failed equation is easy: the meter has signed the transcript, and an honest
proof passes at every column. A careful cheater never gets that far. It abandons an attempt as soon as it sees a seed that does not
suit it, and to a replica that looks exactly like a reboot.

## Options for abandoned attempts

| Option | Outcome |
|---|---|
| Count attempts without a receipt | Rejected. Every dropout and every failover produces one. |
| Count attempts that a later one replaces on the same replica | A bad link no longer produces these, because a meter continues its attempt. A reboot still does. |
| The same, with a threshold such as three in each of three rounds | Rejected. A gateway whose supply fails under load reboots in every proof, and would reach any threshold. |
| A durable allowance in the meter, below that threshold | Exact, but it adds state and a rule to every client, and a restored disk renews the allowance. |
| **A correct meter never signs a replica's fourth attempt** | Chosen. The commitment with that index is signed evidence, and neither side needs more state. |

The cost is that a correct meter has 9 attempts on three replicas instead of 12, and only reboots use them up. The limit of any
such rule is that a cheater can imitate an honest meter. One that stops at three attempts per replica is not listed, and has
given up a quarter of its chances.

## Where the list is kept

| Option | Outcome |
|---|---|
| In each shard's log | Rejected. It needs a new command and snapshot field in every shard, and `status` would still have to collect it. |
| In every status poll | Rejected. The coordinator polls each replica every 50 ms, and the list can have 2,048 entries. |
| **In the replica's memory, fetched when a revision in its status changes, and stored in the coordinator's log** | Chosen. Merging is idempotent, so a new leader simply fetches everything again. |

A replica that dies within about 0.4 s of a fault loses it; the meter is listed when it next misbehaves. The coordinator stores
no evidence and cannot check a report. That would take the ciphertext and the proof, 178 KB per fault.
