# Making the upload proof fast

## Problem

The proof was the largest cost of a round on both sides, and only AVX-512 had vector code. The goals for the reference set on one
core were 6 ms to prove and 1.2 ms to verify with IFMA, and 12 and 2.5 ms with AVX2. No byte of a proof could change.

## Result

Milliseconds for statement; prover; verifier, as the lowest minimum of `BenchmarkProof`, with old and new binaries run alternately on the Zen 3
and side by side on the Zen 5. [validity.md](../docs/spec/validity.md#time-and-memory) has the current figures.

| Reference set | Before | After | Worst minimum of a run, after |
|---|---|---|---|
| Zen 5, IFMA, load average above 200 on 32 threads | 2.7; 7.6; 1.26 | 1.7; 5.5; 0.82 | 2.1; 10.9; 1.16 |
| Zen 3, AVX2, idle | 2.9; 35.8; 5.2 | 1.8; 10.5; 1.6 | 1.9; 14.1; 2.4 |
| Zen 3, `purego` | 2.8; 84; 10.4 | 2.9; 78; 8.4 | 2.9; 79; 8.6 |
| Zen 3, `GOARCH=386` | 12.8; 175; 31 | 12.4; 149; 23 | 12.4; 179; 34 |
| Zen 3, race detector | 41; 358; 43 | 19; 61; 15 | 20; 70; 17 |
| Zen 3, AVX2, 8 x 45,000 | 4.5; 230; 33 | 2.5; 61; 8.8 | 2.8; 65; 9.2 |

The prover's allocation fell from 3.6 to 2.3 MiB and the verifier's from 1.7 to 0.9; for 8 x 45,000, from 18.0 to 11.8 and from 9.8 to
4.0. The roster hardly matters, and the time grows a little more slowly than the rows, so no shape needed code of its own.

## Roofline of the prover

For the Zen 5, at the 3.3 GHz that a chain of dependent multiplications showed. The measured times are shares of a profile.

| Stage | Work | Limit with IFMA; measured | Limit with AVX2; measured |
|---|---|---|---|
| Merkle tree | 131,000 blocks of SHA-256 | 16 lanes, 8 cycles of latency a round: 1.3 ms; 1.5 | 32 `SHA256RNDS2` of 2 cycles: 2.6 ms; 3.0 |
| Transforms of the matrix | 22 of 258,000 butterflies | 11 operations per 8, 4 a cycle: 0.6 ms; 0.9 | 14 per 4: 1.5 ms; 3.2 |
| Products modulo `X^n + 1` | About 1.1 million butterflies | 0.1 ms; 0.4 | 0.3 ms; 0.8 |
| Selectors and salts | 1.4 MB of AES | 0.2 ms, in the standard library | The same |
| Hashes of the ciphertext | 3 of 153 KB, one of them the benchmark's | 0.3 ms, in the standard library | The same |
| Clearing | 4 MB | 0.1 ms | The same |

The rest is a tail of loops of at most 5% each. The hashing is fixed by the format, and is near its limit.

## Algorithmic changes

These went in together with the first kernels, so only their operation counts are separate.

- **`f` from 4 transforms instead of 10.** It has 1,055 coefficients, and was interpolated from 2,048 values. The values on `H` are
  free, one coset gives 512 more, and the 31 highest coefficients are 496 short inner products.
- **The verifier transforms no row.** It needs only the sum of `P_i(x) * L_i(x)` at 16 points. It adds the rows with the opened values as
  weights, and applies the Lagrange polynomials to that one row. Their values at all columns are one table of 8,192 elements.
- **Products that share a secret share an inverse NTT**: 9 instead of 51, on both sides.
- **Residuals, salts and trees are streamed**, by relation or by coset. With the buffers that the first two changes freed, that is the gain in memory.
- **A coset needs no copy of the coefficients.** Only 16 of them differ between cosets, so those are updated in place, and the first
  pass writes to a second matrix. `memmove` fell from 3.1% to 1.2% of the prover.
- **Factors are prepared with the vector NTT**, and no longer with Lattigo's. The statement fell from 2.8 to 1.8 ms.

## Kernels, each by itself

The final code with one kernel disabled, in milliseconds.

| Kernel | Without; with | Where |
|---|---|---|
| Three layers per pass, FMA | Prover 21.3; 10.5 | Zen 3 |
| Three layers per pass, IFMA | Prover 17.0; 5.5 | Zen 5 |
| SHA extensions on two messages, against the standard library | Prover 15.0; 10.5 | Zen 3 |
| Inner products with IFMA | Prover 5.95; 5.5. Verifier 0.87; 0.82 | Zen 5 |
| Weights from nibble tables in AVX-512 registers | Prover 6.0; 5.5. Verifier 0.95; 0.82 | Zen 5 |
| Unpacking with AVX2 | Prover 5.9; 5.5. Verifier 0.87; 0.82. On the Zen 3, 1 to 2% | Zen 5 |
| The FMA quotient from a precomputed fraction | One pass in the first-level cache: 3.1 to 3.2; 2.7 to 2.9 microseconds | Zen 5 |

The Zen 5 was so busy that its differences of 0.5 ms and less are rough.

All kernels take and return fully reduced integers. With FMA, the conversions and the final reduction are 72 of a pass's 168 operations. In
return, every instruction set has the same results after every call, and one test compares them all with the definition.

## What failed or was left

- **An unrolled scalar inner product in assembly** gave 10.6 to 10.9 ms with it and without it on the Zen 3. It was removed.
- **The wrong guess was that cache aliasing slowed the first pass**, whose 16 streams are multiples of 4 KiB apart. Offsetting the output by
  64 to 2,048 bytes changed a coset's time by 2% with FMA (165 to 161 microseconds) and by no more with IFMA.
- **The FMA pass is bound by latency**: about 80 cycles for 42 of throughput, since 16 registers hold only one group of 8 rows. Moving the
  final reduction to a second loop gained 15% in the first-level cache, which is at most 4% of the prover, and adds a pass over memory for
  larger matrices. Keeping float64 between passes would save an estimated 1 ms, and give up the uniform representation. That is
  the next step if AVX2 must be faster.
- **The portable prover gained only 8%.** 56% of it is the standard library's SHA-256 in software, and 10% its AES. The race detector gained
  most, because assembly is not instrumented.
- **No generator.** The layers are 12 lines of macros that both instruction sets share, which is shorter than a generator.

## Timing test

A t-test is useless under load, because preemption gives heavy tails. The test instead pairs the zero witness with an honest one in random
order, at the same addresses, and takes a confidence interval of the median difference, which holds for any noise. It passed in all nine runs:
one with IFMA and one with portable code on the Zen 5, and seven with AVX2 on both machines. A planted branch on each entry's sign moved the
interval of `ComputeProjections` to between 158 and 173 microseconds, and no other.
