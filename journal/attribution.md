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

## Judging attempts at the seal

The [review](upload-proof-review.md) showed that the rule above misses the case that matters most: the real prover abandons all nine
attempts for an upload with one flipped bit, and never signs a fourth. We had rejected thresholds because a gateway that reboots in
every proof reaches any of them. That was the wrong trade: such a gateway pays for every round and delivers nothing, so an operator
should hear of it too. Requiring that the meter has no receipt keeps every working meter off the list.

| Rule for meters without a receipt | Outcome |
|---|---|
| Three attempts on one replica | Chosen. It lists the flipped bit in its first round, but a cheater can stop at two. |
| Two attempts, counted over the meter's lifetime | Rejected. Rare reboots on a bad link add up to any threshold. |
| Two attempts in three consecutive rounds | Rejected. A cheater skips every third round. |
| Two attempts add 2 to a score, any other round subtracts 1, and 6 lists the meter | Chosen. Only a rate of a third or less stays unlisted, and the table empties itself. |
| One attempt, round after round | Rejected. That is a bad link. |

A cheater could also try an invalid upload and then earn a receipt with a valid one, since the check-in fixes only `c1`. A correct meter
never signs two records in one round, so that is listed whatever the count.

## Faults and suspicions

In a round of 300,000 meters with 4% rebooting and four of 12 servers off for 25 s, two honest meters were listed under
`abandoned_proofs`, and the documented script would have revoked them. That run's requests were not kept, so the cause comes from
reading every path on which a meter drops an attempt. A failover, a replica's restart, a dropped transfer and a 429 all continue the
attempt or change the nonce. Only a reboot and a mask that does not fit start a second one, and the simulator reboots a meter once.

We had priced three attempts as two reboots. One reboot and one such mask suffice. A meter in a storm moves between replicas, so it
makes up to three attempts on each side of its reboot, each with a chance of up to 2^-12. For 6,000 meters that reboot during
their upload this gives up to nine a round, of which those without a receipt are listed. The estimate fits, but the storm
was not run again. A test with those three attempts listed the meter before the change.

| Option | Outcome |
|---|---|
| Let the meter sign why it restarts | Rejected. A cheater signs the same. |
| Remove the rule for a single round | Rejected. A flipped bit would cost three uploads before anyone hears of it. |
| **Keep it only if no attempt got to the projections** | Chosen. That is what a flipped bit does, whereas the honest meter's third attempt normally goes on. A cheater that abandons later is suspected in its third round instead of its first. |
| **Call every rule that an honest meter can meet a suspicion** | Chosen as well. No threshold makes an imitation of reboots a proof. `meter_faults` keeps its name and holds only proven faults, so existing scripts become safe. |

The release stored a fourth attempt, a second record and abandoned attempts under one name. Such entries are shown as suspicions,
but keep their rank when the list is full. New entries have new names, so an old log replays to the same list.
