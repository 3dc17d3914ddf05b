# The committee and the range verifiers

## Problem

Key holders must be sure that the sum they decrypt is the sum of enough distinct, certified meters.
Checking every signed record themselves costs each of them about 330 bytes and two signature checks per
contributor. At 40,000 meters that is 13 MB and 3 s per member at the measured 37 µs per batched
signature: 300 CPU seconds for the committee, which is a third of a 30-second round on 32 cores. At
300,000 it is 100 MB per member, against a goal of 16 MB at any size.

## Options

| Option | Verdict |
|---|---|
| Every member checks every record | Not built: the figures above. |
| Members check a random sample | Unsound. One forged header hash can cancel all the others. |
| Members check everything in small rounds, verifiers take over in large ones | Two code paths for the one check on which privacy rests, and the large one would be the less tested. |
| Verifiers drawn from the meters of their own range | Stolen keys can be concentrated in one range, so the policy would have to assume that they all are. |
| **Verifiers always, drawn from the whole fleet** | Chosen. The VRF output picks the range, so a stolen key has no say in it. |

The first sketch had 12 attestations of 48 drawn. With a limit of 256 ranges, that made a captured range
more likely than a captured committee. At 18 of 64 the committee is the binding term again, and a range
lacks its quorum about twice in a million after 30% dropout at the smallest roster.

Verifiers need no ticket at check-in and no durable state. An attestation is a true statement about
public data, so signing two does no harm; only the endorsement must be unique. Ranges nest in shards
(the range count is a multiple of the shard count), so the coordinator never sees a record.

Drawing 64 where 18 are needed would triple the work. A server-side queue was considered and dropped,
because it needs replicated state per verifier. Instead a verifier derives its rank from spare VRF bits:
about 25 start at once, one more every 250 ms, and all stop when the range has its quorum. The first
setting, 100 ms, started nearly twice the needed verifiers whenever the machine was busy.

## Relaying

The sizes here are those of the first release; [early-shares.md](early-shares.md) has the later changes.

The deals are 20 times 8 MB. Keeping them only in the leader's memory, with members resending after a
failover, would save two copies. But a member that returns late needs deals whose dealers may be gone
by then, together with that leader. They go through the log like everything else: one rule, "an
acknowledged message is durable", and no resend logic. The deal phase takes 0.6 s in a 600-meter round,
replication included.

## Review before signing

A member signs one certificate per round, so it must not sign until 60 members are known to accept the
same deals. That costs one more exchange (40 ms for the signatures). Complaints cannot be verified
without revealing a share. Requiring several complaints per deal would let 19 stolen keys reject every
deal; instead any complaint discards a deal, and a member gets two. Nineteen dishonest members can then
discard 38 honest deals of 81.

## A hole found on the way

A meter enrolled after the task's seed is public can generate VRF keys until one wins a chosen round,
in about 200 tries. Credentials now name the first task in which the meter may be drawn.
