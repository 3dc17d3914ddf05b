# The count gate

## Problem

No total may be decrypted from fewer than 200 contributors, but nobody may learn a meter's group.
The size of each group must therefore be computed under encryption, and checked before its total is
opened.

## Options

These were compared by analysis; only the last was built.

| Option | Flaw or cost |
| --- | --- |
| The coordinator decrypts everything and discards thin totals | A breached coordinator keeps them. |
| The committee decrypts exact counts first | Two rounds whose rosters differ by one meter reveal its group. |
| A secure comparison of the exact count with 200 | Several rounds of interaction among meters, and the result still reveals a meter's group at the boundary. |
| A noised count compared with 200 | With a sigma of 19 meters, a group of 199 passes 48% of the time. |
| **A noised count compared with 200 + 7.1 sigmas** | Groups somewhat above 200 are refused too. |

The count is one more coordinate of the update: `ClipNorm` in the meter's slot, with the same noise.
It is in the header, so the members decrypt it from 257-byte shares without seeing a body. Each
slot's key has its own header coefficients, so refusing a slot means withholding those.

## Numbers

The sigma of a count, in meters, is `NoiseMultiplier * sqrt(contributors / h)`, which hardly depends
on the roster size. With the default multiplier of 15.7 and a full roster it is about 18.8, and the
threshold is 333 or 334 for rosters from 300 to 1,000,000.

| Group size | Probability of release, threshold 334 |
| --- | --- |
| 199 | below 2^-40 |
| 300 | 4% |
| 334 | 50% |
| 400 | 99.98% |
| 470 | above 1 - 2^-40 |

The margin uses the sigma of the actual contributor count. With 70% of the roster uploading, the
threshold is 312.

At 4,000,000 meters the threshold is 910. This was not expected: the body modulus is at its 26-bit
limit, so the scale cannot rise, and the minimum sigma of 6.4 is five times what privacy needs.

## A breached replica

The upload proof bounds a stolen key's counts, but only the admitting replica verifies it. `TestAuditGateRefusesThinSlotsWithBreachedReplica`
admits one ciphertext with the counts -280, 45 and 245 for groups of 280, 199 and 0. Their sum is plausible, and real key holders released the two thin groups.

| Option | Verdict |
| --- | --- |
| Range verifiers check the upload proof | It is interactive, and they would download every ciphertext. |
| Pedersen commitments to the counts, which the decrypted counts must open | Nothing proves that the commitment and the ciphertext agree, so one stolen key voids any round without a breach. |
| A second encryption of the counts, which must equal the first | The same. |
| A second encryption, which alone decides | Also sound. But the header's count is the one that is released, and it could then be zero or negative for a slot that passes. |
| **A second encryption, and each count must reach the threshold** | A stolen key can lower either count by as much as it could before, and no more. |

These were compared by analysis. The second encryption is [threshold ElGamal](../docs/spec/counts.md), whose key the existing deals generate.

### Fitting it into the round

Each piece, share, public key and gate share gained a second part, in the same byte string. Separate fields would have changed the stored
encodings of tickets, deals and certificates, and needed their own hashes and signatures. There is no new message and no new decision.

An invalid count share is only disputed. Proving it would need 100 more hashes in the commitment, and gains nothing: a dealer that wants to stay
unproved sends an undecryptable share.

The count shares of the gate carry proofs, although the lattice shares need none. Those are safe because 39 must agree, which is
checked by decoding a Reed-Solomon code, and errors cannot be located that way in the exponent.

| Check that was removed for the experiment | Tests that then open both thin groups |
| --- | --- |
| The second comparison with the threshold | The three that reach the gate |
| The proof of a decryption share | `TestGateIgnoresForgedDecryptionSharesOfStolenMembers` |

### Cost

One member's work on the 20 count deals, with 8 slots, on one core of a busy machine; medians of five runs.

| Step | AVX-512, ms | Portable, ms |
| --- | --- | --- |
| Verifying each share | 39 | 102 |
| Verifying their sum instead | 8.7 | 25 |
| Checking that the commitments are points, one by one | 18 | 19 |
| The same in vector lanes | 4.9 | 20 |

In a round of 1,000 meters whose 100 members share six cores, the review rose from 0.71 to 0.83 s and the decryption from 0.55 to 0.82 s (medians of
three). A dealer moves 0.2 MB more.

The erasure test found a slot's share in memory when the count share ended the stored value. The likely cause is SHA-256, which buffers the last partial
block of its input on a stack that only `blindcohort meter` clears. The count share is now stored first, and the test finds nothing.

## What else an unproved ciphertext can try

The servers hold every `c0` and every body, and can change those without any key. An unproved upload therefore adds only its `c1`, its canaries
and its counts.

| Attempt | Why it fails |
| --- | --- |
| Cancel most honest `c1`, so that a passing slot's total has few contributors | The stolen `c1` is committed before any honest one is revealed |
| Rotate the honest `c1` by a power of X, which moves a refused slot's key to a passing slot's coefficients | The same |
| Count meters in one sum and leave them out of the other | One attestation covers a range's header hashes and its encrypted counts |
| Copy an honest meter's encrypted counts, to raise its slot or to read them | The proof is bound to the meter ID, and shows knowledge of the randomness |
| Show the verifiers another count key | They accept only the key of the certificate that their summary names |
| Recover the key from the gate's values or from a released slot, and open the others | That is the [exposure argument](../docs/spec/accounting.md#what-decryption-discloses), with its assumptions |

## What it does not stop

Stolen meters count as contributors, in every slot at once. A breached replica can still spoil a round, have a large group refused, or
falsify a released count. The noise on a total is there regardless, because every meter noises every slot. `DecodeGate` refuses a sum with
fewer than the minimum number of contributors, whose noise would be too small.
