# A meter's CPU time in a round

## The problem

A real meter does not notice its 20 ms of computation. But the simulated meters use 70% of one machine, and most of the load machines'
cores, so they bound every measured round. The same code verifies proofs on the servers. No byte of a proof could change.

## The profile

These are milliseconds per meter, from the CPU profiles of one round of 12,000 meters before and one after, on a Zen 5 with AVX-512 IFMA whose
hardware threads were all busy. The second round also has other changes, among them verification of ranges in pages.

| Work | Before | After | Limit |
|---|---|---|---|
| Proof: SHA-256 kernel of the commitment | 2.4 | 2.2 | 2.1, from 13.7 million vector operations at two per cycle and hardware thread |
| Proof: forward passes of the encoding | 1.3 | 1.2 | 0.8, from 5.3 million |
| Proof: the rest, with the witness | 4.9 | 4.0 | No loop has more than 0.35 |
| Verification of ranges | 2.2 | 1.0 | |
| Header hash | 1.0 | 1.0 | Near it; see [header-hash.md](header-hash.md) |
| Training | 0.7 | 0.7 | |
| The whole load process | 21.1 | 18.0 | |
| A server's verification of one proof | 1.7 | 1.4 | |

The surprise was the second largest item. Each of a range's verifiers, about 30, checks every record's two signatures, so Ed25519 cost twice the header hash.

## Method

The machine was shared, with load averages from 20 to 200 on 32 threads. Minimums of `BenchmarkProof` varied by 20% between runs of one binary, and
ranked changes wrongly. So each variant ran as a waiting process, all pinned to one CPU, and a driver let each encrypt, prove and verify once, in random
order, 300 to 500 times. The figures below are medians of the paired ratios. Unchanged code differs by about 1% for the prover, and 3% for the
shorter operations. "AVX2" is the same CPU with AVX-512 disabled; no Zen 3 was available.

## The proof

| Change | Against | Prover, IFMA | Prover, AVX2 | Verifier, IFMA | Verifier, AVX2 |
|---|---|---|---|---|---|
| float64 between the forward passes | The start | | -6% | | |
| AES with VAES, two blocks per instruction | The start | -4% | 0 to -2% | -7% | -4% |
| Unreduced values between the IFMA passes, and rows evaluated by Lagrange polynomials with vector inner products | float64 passes | -3% | -6% | -7% | -5% |
| Transposition with AVX2 | The line above | -2% | -1% | | |
| Two layers per pass in the ring's transform | All above | 0 | -2% | -3% | -5% |
| The witness's errors modulo one prime | All above | -2% | -1% | | |
| **All** | The start | **-10%** | **-15%** | **-16%** | **-14%** |

Encryption gained 4 to 8%. Portable Go gained 4% in the prover and 14% in the verifier, and a 32-bit program 6% and 22%, in 20 and 12 paired runs.

**Opening by Lagrange polynomials.** To open 16 columns, the prover interpolated every row again, and recomputed 16 neighbours of each column for its Merkle
path. It now keeps its 8,192 leaves, and a column's value is a row's inner product with public Lagrange values. The verifier uses the same function, and
the code for transforms of other sizes is gone. The price is memory: a waiting prover holds 280 KiB instead of 90. Keeping only the nodes above four leaves
would need four columns per opening, which on paper costs more than it saves.

**A wrong step.** With scalar inner products, that change made the AVX2 verifier 30% slower. A comment said that AVX2 has no faster exact
product. That holds for one product; a sum of products can keep three sums of 26-bit halves and combine them once, which turned the loss into a gain of 4%.

**Pooled memory in the verifier** came last, and is not in the table. On three real servers, collecting garbage took 16% of the shards' CPU time. A verification
allocated 106 KB, and now 26. Its own time fell by 4% with IFMA and 1% with AVX2, partly because the 16 leaves are now hashed together. The effect on the collector was not measured.

**What gained nothing** is in [experiments/prover-kernels](../experiments/prover-kernels/README.md). I expected 2 to 4% from cheaper copies around the SHA-256
kernel, because the profile charges that loop 4.5%, and measured none.

**Not built.** Leaves packed into 50 bits per element would save 3 of 16 blocks, or about 5% of the prover, and change the commitment that every client computes.
Keeping all coefficients between steps would take 500 KB per waiting prover, and the opening no longer needs them.

## Signatures in batches

`identity.Batch` spent two thirds of its time in the library's multiscalar multiplication and the rest in decoding points. Both now run on the vector field arithmetic
of the header hash, in `crypto/multiscalar`.

| Option | Verdict |
|---|---|
| Pippenger's buckets, with scalar code | About 40% fewer additions, on paper, and no gain in decoding |
| Buckets with one window per lane | Each addition would gather and scatter 20 limbs, which on paper costs more than the addition |
| **Straus's method with one term per lane** | Chosen. It needs only a multiplication and an addition in assembly, so one implementation serves both instruction sets |

| Microseconds per signature, five alternating runs | Median | Range |
|---|---|---|
| The library, in chunks of 64 | 23.2 | 22.0 to 35.7 |
| AVX-512 IFMA, in chunks of 512 | 8.6 | 6.5 to 9.8 |
| AVX2 and FMA | 12.7 | 11.4 to 14.4 |

I had estimated a gain of nine times. The vector multiplications are only a third of what is left, and copying table entries lane by lane is a quarter.
Under 16 terms the final doublings cost more than the lanes save, so single check-ins and votes still use the library.

## Timer slack

After each wake-up, the Go runtime's monitor thread polls with sleeps of 20 microseconds, which no CPU profile shows. It starts before any code of the program, so its timer
slack can only be inherited. The systemd unit of a server, the local cluster and the load processes now get 1 ms. A meter's unit does not, so its timing is unchanged.

In one pair of rounds of 6,000 meters on the overloaded machine, the monitor threads were scheduled 295,000 times instead of 609,000. In four pairs, the CPU time of all processes
changed by +2%, -10%, -5% and -10%. The rounds' times were too noisy to compare.
