# The header hash

## Problem

A meter commits to the 4,096 coefficients of c1 with a Pedersen vector hash, so that key holders can
check the summed c1 against the sum of the commitments. Every meter hashes once per round. With
40,000 simulated meters on 32 cores, each millisecond costs 1.25 s of a 30 s round. The first
version, on the ristretto255 package's multi-scalar multiplication, took 37 to 48 ms: more than the
whole round. The goal was 3 ms, with a table small enough for a meter process of 32 MiB.

## Method

One core of a shared AMD EPYC (Zen 5) virtual machine, Go 1.26, random 96-bit coefficients:
`go test -run xxx -bench . -cpu 1 ./internal/crypto/pedersen`. The variants were run alternately, 7
or 15 times. The speed of a core varies by about 1.6x from second to second, even when the guest is
idle, so compare only within a table. Figures are medians with ranges. No cycle counter was available.

## Steps

| Step | Point additions | Time, ms | Gain of this step |
| --- | --- | --- | --- |
| Library: Straus, tables rebuilt in each call | 94,000 | 46.0 (36.4–52.6) | |
| Signed buckets of 10 bits, mixed additions, no table | 51,000 | 11.8 (9.3–15.1) | 3.9x |
| Table of 2^(13w) G[i], one set of stored buckets | 41,000 | 10.9 (7.5–12.2) | 1.08x |
| Sorted terms, one running sum | 37,000 | 14.2 (11.4–15.0) | **0.77x** |
| Table entries copied 64 at a time (the portable path) | 37,000 | 9.1 (6.5–9.7) | 1.56x |
| Eight lanes of AVX-512 IFMA, with prefetch (the default) | 4,600 vector steps | 0.79 (0.67–0.95) | 11.6x |

The best run of the default was 0.60 ms. In a quieter run it took 0.71 ms for 96 bits, 0.73 ms for
109 and 0.77 ms for 128. Eight cores together sustain 0.80 to 0.89 ms per hash and core.

**Sorting instead of storing buckets.** With the terms sorted by decreasing digit magnitude, the hash
is the total of one running sum's values at the bucket ends. That halves the additions per bucket,
and it is what makes the vector kernel simple: the sorted list is cut into eight equal segments, no
two lanes write the same bucket, no bucket is gathered or scattered, and the lanes are balanced for
every input. Assigning lanes by digit modulo 8 was rejected on paper: a top window of one or two
bits would put thousands of terms into one lane.

**A wrong guess.** Sorting was expected to help the portable path too. It first made it slower,
because it turns sequential reads of a 5 MiB table into random ones, and Go has no portable
prefetch. Copying 64 entries in a tight loop lets the misses overlap. Even so the table gains only
1.3x on the portable path.

## Tuning the vector path

| Change | Before, µs | After, µs | Kept |
| --- | --- | --- | --- |
| Digit magnitude by mask instead of `min` (sorting time only) | 312 (242–334) | 170 (104–195) | yes |
| Prefetch four steps ahead | 2,099 (857–2,477) | 1,000 (619–1,127) | yes |
| Multiplier in registers, not 50 memory operands | 843 (625–1,197) | 826 (600–1,113) | yes; close to the noise |
| Separate accumulators for high and low halves | 1,000 (619–1,127) | 942 (659–1,113) | no: more instructions, worse best run |
| Prefetch twelve steps ahead | 826 (600–1,113) | 862 (597–1,077) | no |
| Prefetch into L2 only | 826 (600–1,113) | 783 (626–1,220) | no: within the noise |
| Table in huge pages | 826 (600–1,113) | 804 (590–993) | no: within the noise, and needs mmap |
| 12-bit digits | 1,000 (619–1,127) | 988 (659–1,102) | no |
| 14-bit digits | 826 (600–1,113) | 826 (601–1,062) | no: twice the workspace |

Go compiled `min` to a branch because its result feeds a load address, and that branch is
mispredicted for every other digit.

## Roofline

A mixed addition is 7 multiplications of 50 IFMA and 5 `VPMULLQ` instructions, plus 7 in the carry
passes: 392 instructions on two pipes, or 196 cycles per step. All 4,608 steps need about 0.93
million cycles: 0.36 ms at the nominal 2.6 GHz, and less at the unknown boost clock. The kernels take
about 0.47 ms of the best run, and sorting 0.11 ms. Forcing all table reads into the L1 cache gave
0.54 ms instead of 0.60, so memory is not the limit. What is left to gain is under 0.4 s of the round.

## CPUs without AVX-512

AMD Zen 2 and 3 servers have AVX2, FMA and ADX but no AVX-512. They ran the portable path, where the
hash was half of a 40,000-meter round. The goal was again 3 ms. The candidates were compared on paper,
by the cost of one field multiplication, and only the last was built:

| Design | Instructions | Lanes | Estimated cycles per lane |
| --- | --- | --- | --- |
| `MULX` and `ADX`, 4 limbs of 64 bits | about 80 | 1 | 25 to 35 |
| `VPMULUDQ`, 10 limbs of 25.5 bits | about 260 | 4 | 18 on Zen 3; 28 on Zen 2, with one multiplier |
| FMA, 12 limbs of 21.25 bits, exact products | about 200 | 4 | 20 |
| **FMA, 6 limbs of 42.5 bits, products split in two** | 179, without loads | 4 | 12.5 |

Six limbs leave room to add two elements without a carry pass, and to fold the factor 19 into an
operand. Five limbs of 51 bits have room for neither. The arithmetic is exact; `internal/crypto/asmgen/fma.go` derives
the bounds, and a test multiplies operands at those bounds with every combination of signs.

Only three operations are assembly: multiplication, sum and difference, and loading table entries.
The formulas and the loop are Go. The calls use integer units, which are otherwise idle. A table entry
stores the product with both signs, so negation is a change of address and the table is still 5 MiB.

| 80-bit coefficients, as in the reference set | Time, ms | Gain |
| --- | --- | --- |
| Portable | 6.45 (4.84–8.40) | |
| AVX2 and FMA | 1.97 (1.51–2.40) | 3.3x |
| AVX-512 IFMA | 0.61 (0.53–0.74) | 10.5x |

These are seven alternating runs, whose CPU time equalled their wall time. **They are from the Zen 5
machine; no Zen 2 or 3 was available.** Those have the same number of 256-bit FMA and addition pipes.

A multiplication has 100 additions for two pipes, or 50 cycles, and a hash has 58,500 of them: 1.1 ms
at the nominal 2.6 GHz. In a profile, multiplication took about 65% of the hash, loading entries 15% and
sorting 10%. Two further ideas lost on paper:

- 14-bit digits cut 80 bits into six terms instead of seven, but double the buckets: 246,000
  multiplications instead of 234,000.
- Batch-affine addition takes six multiplications instead of seven. It needs the Montgomery form of the
  curve, whose exceptional cases need branches, and independent additions instead of one running sum.

The digits now have 12 bits and no carries; [meter-allocations.md](meter-allocations.md) has those measurements.

## Memory and start-up

The table is 5 MiB and takes 105 to 150 ms of CPU, spread over all cores (21 ms on eight), in the
first call. Each concurrent call borrows 0.35 MB for the sort and 0.66 MB for the IFMA kernel from
a pool; the FMA kernel needs 4 KB. A table-free path for the first call was not added. Deriving the generators is needed either
way, and a meter process runs for many rounds.

## Why the small-scalar trick is not used

With c1 = a·u + e1 − q·w and precomputed bases for the rotations of a, the hash becomes three
multi-scalar multiplications with scalars of 2 to 8 bits: about 11,000 additions instead of 37,000.
An earlier prototype gained 2.7x from it. It was not built here, for three reasons.

1. The scalars would be the secrets u, e1 and w. Buckets and sorting make memory addresses and
   branches depend on them, and whoever learns u decrypts that meter's update. A constant-time
   version needs an addition per scalar bit, or a table scan per digit, which returns the gain.
2. The rotated bases are a convolution of 4,096 points with a, to be redone for every new public
   polynomial and by every meter process. That costs far more than the hashes that a meter computes.
3. Servers and key holders hash sums whose u they do not know, so the general path is needed anyway.

c1 is sent in the clear, so the general path can use variable time without a leak.

## Correctness

The tests compare every path that the CPU supports with the definition, computed by the ristretto255
package alone, on random vectors of 1 to 128 bits, on vectors that put every digit in one bucket,
and by fuzzing. One digest is pinned. The two designs that lost are in `alternatives_test.go`.
