# Curve arithmetic for the count proofs

## Problem

About 30 verifiers check each record's count proof. In a profiled round with AVX2 that took 15% of all CPU time, and proving the counts another 2.5%.
Two fifths of the verifiers' time went into square roots, and each ciphertext point was decoded twice: to verify it and to add it.

## The verifier

Straus's method with one term per lane needed 71 additions per term, and copied table entries lane by lane. [An earlier estimate](meter-cpu.md#signatures-in-batches)
rejected buckets, because each addition would gather and scatter 20 limbs. That is only so if a lane is a point. **With the four coordinates of one point as the lanes,** a
bucket is contiguous, and an addition is two vector multiplications and some shuffles. Windows of 7 bits then need 37 additions per term.

Decoding now runs wholly on vectors, with a squaring kernel that has 15 products of limbs instead of 25 with IFMA, and 21 instead of 36 with FMA. It squares two vectors at a time.

These are microseconds per record in a batch of 156: the lowest of seven alternating runs of `BenchmarkProof` on a busy Zen 5.

| Change | AVX-512 | AVX2 |
|---|---|---|
| Decoding alone (`Add`, 9 points) | 9.9 to 3.7 | 19.9 to 13.3 |
| Decoding and buckets (`VerifyBatch`) | 72 to 30 | 101 to 60 |
| Each point decoded once (`VerifyAndAdd` against both) | 33 to 27 | 73 to 61 |
| **All** | **82 to 27** | **121 to 61** |

Pairing the factors of the digit check saves 3 of 8 scalar multiplications per digit, and gained 2 to 5%, which is within the noise.

My first version converted every window's sum to a scalar point, and was slower than Straus's method for 16 terms: 189 against 157 microseconds. Applying Horner's
rule within each lane first halved the fixed cost, to about 70 microseconds, so batches of signatures use the vector code from 8 terms instead of 16.

| Option not built | Reason |
|---|---|
| Sending each point's x coordinate | Removes the square roots, but adds 416 bytes to a record that 30 verifiers download |
| Windows of 8 bits | 8% fewer additions on paper, for 786 KB of buckets instead of 455 |
| Shorter batch weights | Weakens the proved bound |

A third of what is left with AVX-512 is the library's scalar arithmetic and the transcript's hashes.

## The count prover

The same kernel adds the prover's table entries, which an AVX2 loop selects by reading all of them. Each of a block's four windows has its own sum, so only 12 doublings
remain per point, and the ciphertext's nine points share one inversion. The tables grow from about 100 KB to 700, and need no inversions.

| Microseconds | AVX-512 | AVX2 |
|---|---|---|
| Proof | 751 to 214 | 748 to 332 |
| Tables, once per round | 5,400 to 2,900 | 4,100 to 3,500 |

A timing test paired the zero scalar with a random one 40,000 times, in random order, twice for each of the three implementations. The sign test was
between -1.5 and 2.6 sigmas, and the means differed by at most 0.5%. An [earlier test](count-proof-review.md#what-was-run) covered the whole portable prover.

## The header hash

It was left alone. With AVX2 it is 52,000 vector multiplications of about 180 operations each, which took 115 cycles on a core whose two hardware threads
were busy. Four operations per cycle, shared by both, allow 90. Wider windows need more additions for their buckets than they save.
