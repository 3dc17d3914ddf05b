# Fewer multiplications in the verifier

## Problem

On three servers, verifying proofs had 29% of the server processes' samples with AVX-512 (Zen 4), and the cores were saturated during the uploads. The largest parts were the rows' values at the opened
columns (5.2%), the selectors' weights (4.9%) and the forward transforms (4.2%). With both hardware threads of a core busy, the count of vector operations decides the time.

## Changes

No byte of a proof and no bound has changed: each result is the same field element as before. The figures are medians of the paired ratios of `BenchmarkProof`'s minimums, from 9 to 21 alternating processes on a busy Zen 5.
"AVX2" is that CPU with AVX-512 disabled. Differences of 2% are noise.

| The verifier's time, relative to the start | AVX-512 | AVX2 |
|---|---|---|
| Weights from 13 groups of five bits in two 32-bit limbs, instead of 16 nibbles | 0.96 | Unchanged code |
| And the rows' values from shared moments | 0.90 | 0.90 |
| And prepared multipliers in the scalar loops | 0.89 | 0.92 |
| And pooled streams, and shifts for the bodies' lifts | 0.88 | 0.86; 0.88 |
| And vector code for the wide lifts, whose own time fell from 15.5 to 7.2 µs per level | 0.87 | 0.85 |

The ratios of the means, which include the times of a busy sibling thread, ended at 0.81 and 0.84. The portable verifier gained 9%, and the prover 2%. The streams were 21 of the 23 KB that a verification allocated.

**Shared moments.** A row's value at a column is its inner product with `1 / (x/h - 1)`, which took 33 multiplications per entry, or 16.5 with Winograd's method. All 33 fractions have a common denominator `D`,
and over it each numerator is a polynomial of degree 32 in `1/h`. So a row is divided by `D` once, and its 33 moments serve all columns. Those are a pruned Fourier transform with fixed weights. That makes 9 multiplications per entry.
The kernels have one lane per row, so no sum crosses lanes and every reduction is vectorized. The table of 64 KB became one of 20.

**The batch's sums** now unpack and add in one pass. Per upload, in three alternating runs of `BenchmarkBatchSum`:

| Microseconds | Before | After |
|---|---|---|
| The check by other code | 17.4; 12.9; 13.5 | 12.9; 9.1; 9.2 |
| One sum, with AVX2 | 29.1; 28.8; 23.6 | 21.6; 24.6; 19.0 |

## Not built

| Option | Why not |
|---|---|
| Verifying many proofs in one random combination, or with a secret vector per round | Every check is bilinear in two values of one attempt: the weights that its seeds select, and its opened columns or its ciphertext. No product with the key's matrix is common to two attempts. [Shared seeds](one-commitment.md#choice) would change that, and the protocol |
| One random combination of the 33 checks of `f` | It adds 2^-50 to the error, and the moments give most of its gain exactly |
| The AVX2 weights, which are 7% of a Zen 3 server's time, with byte shuffles | 15 vector operations per weight, against 21 scalar ones: no gain on four vector pipes |
| Transforms in place, with one transposition instead of a permutation per layer | On paper 14% of the transforms, or 0.7% of a server |

## What stands in the way

After the first three rows, and with other changes, these were the shares of the server processes' samples on three Zen 3 servers, at 4.8 ms per receipt against 7.2 for 39375743.

| Part | Share |
|---|---|
| Proofs: weights 7%, their AES 1.5%, transforms 6%, the rows' values 5%, hashes 3%, lifts 3% | 32% |
| The first touch of [fresh memory](huge-pages.md), in all parts | 8% |
| Handshakes | 8% |
| Sums, header hashes and count proofs | 6.5% |
| Reading and decrypting the uploads | 4% |

No other part has 4%. The rest is seven requests per meter in `net/http`, TLS and the kernel, two downloads, the scheduler, the collector and Raft.
