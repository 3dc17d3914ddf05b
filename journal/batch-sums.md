# Batch sums

## Problem

Each ciphertext of 157 KB was sent to three replicas and written to three disks, only to be added and dropped at the next snapshot. In a
round of 300,000 meters on three servers, that is 47 GB per disk. A receipt needs the update to be durable, and a sum that includes it is
enough: snapshots had always held it in that form.

## What it gained alone

One shard of three replicas, 10,000 meters of `reference.toml` without faults, `--upload-rate inf`. Servers and meters shared one 32-core machine
with other work, at load averages of 66 to 130, so the rates vary widely. The builds alternated, and differ only in
[the patch](../experiments/ciphertext-log).

| | Ciphertexts in the log | Batch sums |
| --- | --- | --- |
| Receipts per second | 1,945; 1,486; 2,308 | 3,540; 5,572; 7,758 |
| Server CPU, s | 141; 137; 109 | 65; 66; 64 |
| Receipt wait, 99th percentile, s | 11.2; 10.6; 6.4 | 2.8; 2.4; 2.3 |

Both had the window of 512 that suits batch sums. The ciphertext log does better with its own window of 128: one earlier pair of runs gave
2,834 against 4,246 receipts per second, 80 against 74 s of CPU, and a wait of 0.5 against 1.7 s.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| A batch with a duplicate or late record | It has no effect. The proposer removes what its state now has, and proposes the rest at once | Joining the next batch, or falling back to single ciphertexts: a meter that uploads to all replicas would cost the others 200 ms, or bring the ciphertext log back. A meter can cause a conflict only until its own upload is committed |
| When the headers are checked | In the same batch, after the proofs | In a batch of their own before the proofs, as before: two delays in a row |
| Size and delay | 256 uploads or 200 ms | 50 ms holds four uploads at 70 a second, and an entry is as large as a ciphertext |
| Where a replica compares the sum with its digest | At every hop: proposal, reception, sending and application | Only in `Apply`, as a verdict. That forked the state; see below |
| A ciphertext that no longer has its hash | That meter gets 503 and sends it again; the others are summed again | Accusing the meter, whose bytes were correct when the proof was verified |

The first version compared the digest only in `Apply`, and refused a mismatch like any other command. The reason was that a leader must not
hold an entry that can never commit, and the guess was that a replica with a bad copy would simply be outvoted. An independent check seeded a
bit flip in one replica's copy of 5% of the batches. That replica alone skipped the records and kept serving, so it told 17 meters that their
uploads were not in the round, which was published with 1,200 contributors and 1,183 receipts. With such a replica as the leader, a round stalled.

A verdict must not depend on local bytes. The replica layer now has the state machine check each command where it enters or leaves memory. A bad
proposal is refused, a bad message closes its connection, and a replica whose own copy is bad stops, which also removes a leader with an entry
that cannot commit. The same check found that a record which changed before the digest was computed stalled the round at its range verifiers. The
records' signatures are now verified again after the digest, in one batch.

A later pass flipped a bit of the round key on its way to one replica. That replica failed 31 honest meters' proofs and listed them as faulty. A replica
now compares the key with the certificate, which the meters have signed, before it verifies any proof. Other kinds of entry still have no digest of their own.

The second sum and the second hash cost about 0.05 and 0.15 ms per upload in a profile, of 4.8 ms for the whole shard.

## Wrong guesses

- I expected the new order of checks to be invisible. A signed wrong header with a malformed proof was no longer accused, which
  `TestBadInputChangesNothing` noticed. The failure path now checks the header by itself.
- The checker's search of the disks used a ciphertext as its positive control, and no longer found one.
- The seeded bug *receipt-before-fsync* stopped causing a violation. It acknowledged one write early, but a receipt now follows two
  consecutive entries, and the first was durable before the writer took the second. It now acknowledges every queued write.
