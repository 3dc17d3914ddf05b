# One commitment per upload proof

## Problem

Every upload was proved twice, because one repetition had an error of 2^-21. Proving was 40% of a simulated meter's CPU time, and
verifying a quarter of the servers'. The repetition was needed for one term alone: the proximity test over `p` errs with 2^-27.9.

## Choice

The meter commits once, and sends two `g`, which are one combination over the field of `p^2` elements. It answers 63 projections in two groups, and opens 33 columns.

| Term | Formula | Error |
|---|---|---|
| Columns | `0.405^33` | 2^-43.03 |
| Proximity | `8193 (A - rate) / ((A^3 - rate)(p^2 - 1))` | 2^-73.2 |
| Constraints | `3 * 8 / p` | 2^-45.4 |
| Projections | `3 * 256^2 / 2^63` | 2^-45.4 |
| **Sum** | | **2^-42.56** |

The proved bound is slightly better than before. The unproved margin is smaller: the best known strategy passes with 2^-50 instead of 2^-70.
The proof has 41,345 bytes instead of 47,314. Groups of 32 projections need fewer candidate masks than one of 39, so smaller rosters have a proof: from 931 meters
instead of 1,492 at epsilon 1, and from 10,806 instead of 16,865 with 45,000 parameters.

| Option | Verdict |
|---|---|
| 32 columns | 2^-41.8, so weaker than before |
| 47 projections | 2^-41.5 |
| A second `f` | Restores the unproved margin, for an estimated 7 KB and 0.4 ms |
| 12 cosets instead of 16 | On paper a quarter less time for the commitment, for 37 columns and 3.3 KB. A meter's link is scarcer than its CPU |
| Seeds shared by a batch of meters | 0.28 ms less per verification, but two barriers per batch, and it removes a binding that zero knowledge uses |

Tests of soundness do not notice a loss of zero knowledge, so both provers have a test of the blinding's rank. In Go it fails with equal masks for both `g`,
with no mask for `f`, and with 16 random coefficients per row. The TypeScript test was seen to fail with the first and the last.

## Each change by itself

These are milliseconds for a whole attempt of the reference set: the lowest `min-ms` of 14 alternating runs of `BenchmarkProof` on a Zen 5 with a load average
above 150. Differences under 5% are noise. "AVX2" is the same CPU with AVX-512 disabled.

| Step | Prove; verify, AVX-512 | Prove; verify, AVX2 |
|---|---|---|
| Two repetitions, as twice the time of one | 8.3; 1.13 | 13.5; 1.78 |
| One commitment, with AVX-512 kernels for lifts and inner products | 4.4; 0.62 | 7.7; 1.25 |
| BLAKE3 for the Merkle tree | 3.9; 0.60 | 6.9; 1.22 |
| AVX2 kernels for inner products, lifts and weights; shared powers of each point | 4.0; 0.55 | 6.6; 1.00 |

In rounds of 4,000 meters on four cores, three alternating runs gave these medians and ranges of `meter_cpu_ms`. They include the changes of
[curve-buckets.md](curve-buckets.md), to which the last two rows belong.

| Milliseconds | Before, AVX-512 | After | Before, AVX2 | After |
|---|---|---|---|---|
| Proof | 9.9 (9.9 to 10.1) | 4.6 (4.6 to 4.7) | 18.4 (15.6 to 19.2) | 9.0 (8.1 to 9.1) |
| Encryption, with the count proof | 2.5 (2.5 to 2.5) | 1.8 (1.8 to 1.9) | 2.9 (2.5 to 3.1) | 2.2 (2.1 to 2.2) |
| One range verifier | 413 (408 to 423) | 188 (187 to 204) | 799 (665 to 853) | 375 (347 to 399) |

**BLAKE3** has 784 vector operations per block where SHA-256 has about 1,600, and needs no padding block. One coset's tree took 87 instead of about 130 microseconds with AVX-512, and
271 instead of about 375 with AVX2, against the SHA extensions. I had expected a factor of two. A half round is one dependent chain, and this CPU's vector
instructions have a latency of two cycles. Portable Go proves in 40 ms, against about 120.

**Inner products with FMA** split each product into two floats with fixed exponents, whose encodings are added as integers. That takes 7 operations per vector instead of 14.

## What failed

- **Masked additions for the projections** loaded eight AVX-512 masks per value instead of adding to eight buckets. The loop's share of the prover rose from 6.6% to 7.4%, so it was removed.
- **Scalar assembly for the selector weights** gained 4% of the AVX2 verifier, where counting instructions had promised 10%. It was kept.

## What is left

| Share of the prover | AVX-512 | AVX2 | Limit |
|---|---|---|---|
| Merkle tree | 22% | 27% | The kernels take 45 cycles per block with AVX2. The chain's latency allows no fewer on an idle core, and the operation count allows 34 |
| Forward passes of the encoding | 16% | 20% | Fixed by the 8,192 columns |
| Any other loop | Under 8% | Under 5% | |

No loop has over 13% of the AVX-512 verifier. The server's second hash of each ciphertext and its second sum stay, because they detect faults of its memory.
