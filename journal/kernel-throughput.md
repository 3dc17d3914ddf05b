# The last gains in computation

## Problem

A simulated meter took 20 ms of CPU per round with AVX-512 and 27 ms with AVX2, which was four fifths of the round on one machine. The goal was 12 ms.
The profile was flat: no loop had more than 6% with AVX-512, or 9% with AVX2. No byte of a message and no bit of an update has changed.

## Result

These are medians and ranges of three alternating rounds of 4,000 meters on four cores of a Zen 5, whose load average was 100 to 250.
"AVX2" is the same CPU with AVX-512 disabled. The last row also includes changes to the requests.

| Milliseconds | AVX-512, before | After | AVX2, before | After |
|---|---|---|---|---|
| Proof | 4.5 (4.3 to 4.7) | 3.3 (3.3 to 3.5) | 7.5 (6.9 to 8.6) | 7.2 (6.2 to 8.0) |
| Encryption, witness and count proof | 1.8 (1.8 to 1.9) | 1.4 (1.4 to 1.5) | 2.0 (1.7 to 2.3) | 1.8 (1.4 to 1.9) |
| Training | 1.7 (1.6 to 1.8) | 1.2 (1.1 to 1.3) | 1.6 (1.4 to 1.9) | 1.2 (1.0 to 1.3) |
| One key holder | 121 (113 to 123) | 92 (90 to 92) | 139 (134 to 155) | 114 (105 to 120) |
| One range verifier | 192 (173 to 194) | 165 (161 to 176) | 333 (291 to 371) | 299 (262 to 354) |
| The load processes, per meter | 18.3 (16.8 to 18.5) | 14.2 (14.2 to 14.5) | 23.5 (22.7 to 27.1) | 22.0 (18.7 to 23.8) |

Most AVX2 ranges overlap. In 15 alternating runs of `BenchmarkProof`, the median prover gained 16% with AVX-512 and 8% with AVX2, and the verifier 7% and 1%.
One profiled round of 40,000 meters took 13.6 ms per meter with AVX-512, of which 9.4 were computation. So the goal was missed.

## Each change by itself

These are the changed functions' milliseconds per meter, in one profile of 8,000 meters before and one after, with AVX-512. Unchanged functions were
0 to 15% faster in the second profile.

| Change | Before | After | Also with AVX2 |
|---|---|---|---|
| Training: vector code for reading days, filling gaps, transposing and four dot products at once | 1.53 | 0.87 | All but the wider matrix product |
| BLAKE3 on two interleaved sets of 16 messages | 0.93 | 0.57 | No |
| Projections: three signed bytes per value and VNNI, instead of eight buckets | 0.32 | 0.07 | No |
| AES on four blocks per instruction | 0.29 | 0.15 | No |
| Votes in batches of signatures and VRF proofs: tickets and attestations, over 100 key holders | 0.43 | 0.10 | Yes |
| The opened columns' subtrees in one batch, with the rest of that step | 0.42 | 0.27 | Yes |
| Ring factors in Montgomery form, at half the size; meter, and server | 0.27; 0.11 | 0.17; 0.07 | They were that small |
| The witness: vector packing and sign conversion | 0.27 | 0.17 | Yes |
| The record takes the ciphertext's hash from the witness | 0.07 | 0 | Yes |
| Signing keys spread over the heap, for the standard library's cache of weak pointers | 0.11 | 0.01 | Yes |
| Server: one pass of 52-bit weights for up to 16 header hashes | 0.16 | 0.12 | Yes |
| Server: vector additions in the second check of a batch's sum | 0.06 | 0.01 | Yes |
| Server: the 33rd leaf in the vector code, because the library's hash grew each handler's stack | 0.05 | 0.01 | Yes |

## What failed

The first two are in [experiments/prover-kernels](../experiments/prover-kernels/README.md).

- **Interleaving two sets in the AVX2 BLAKE3 kernel** needs three quarters of the state in memory. Its own benchmark gained 22% at best and 2% in the median. In a later
  build of the same kernel it was three times slower, at a few addresses, and a round's profile showed that too. I suspect mispredicted dependences between stores and loads, and did not confirm it.
  A kernel's own benchmark is therefore not enough.
- **Two loops for the two multiplications of a point addition** should have overlapped their latencies, and gained nothing on either instruction set. With every hardware
  thread busy, the count of operations decides, and for AVX2 the large kernels have few to spare.
- **Aligning the vectors** of two workspaces gained 4% of the AVX2 count verifier, and nothing measurable elsewhere.

## Not built

**A code of 4,096 columns** would halve the commitment, which is 1.6 ms with AVX-512 and 4.3 with AVX2, with the same 33 openings and 0.4 KB less. `F` would become three committed
rows, `F0 + X^272 F1 + X^544 F2`, inside both `g`, since its own rate would be beyond the Johnson bound. With an agreement of 0.4 and a list of 9, the error would be
`0.4^33 + 9 * 2^16 / 2^63 + 9 / p + 2^-54.3 = 2^-42.64`, and forging `f` would pass with 2^-63 instead of 2^-96. But the last term needs mutual correlated agreement up to the Johnson bound
in place of an elementary lemma, and we had that theorem's constants only from secondary sources. It is the largest gain left, and needs an outside review.

**Computing before the key arrives** could move about 0.3 ms. The noise depends on the roster's size, and the witness and the commitment depend on the noise. The count proof
needs the count key. Only `c1` and the body's masks are left, and `c1` alone has 37 KB.

| Option | Gain | Why not |
|---|---|---|
| P-256 for the TLS key exchange | 0.03 ms on each side: 65 against 91 µs | Released servers accept only X25519, so a meter could not learn that a server needs an upgrade |
| BLAKE3 for the ciphertext's hash | An estimated 0.05 ms on a server and 0.1 on a meter | It changes records and receipts |
| Digits of 12 bits without carries in the header hash | On paper 9% of that hash | It loses 5% where `c1` has 73 to 77 bits |
| Vector decoding of header hashes, and unreduced scalars, in range verifiers | An estimated 0.08 ms each | Each needs a second implementation of library arithmetic |

Of a shard's 3.1 ms per upload in that round of 40,000, the proof took 0.68, the header hashes 0.10, the sums 0.05 and the count proofs 0.03. No loop of the proof has more than 0.08.
