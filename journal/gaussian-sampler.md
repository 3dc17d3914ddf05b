# The discrete Gaussian sampler

## Problem

An upload needs 32,808 noise samples and 16,320 for its keys and errors, in constant time. The
noise sigma ranges from 6.4 to thousands, depending on the policy and the roster, and a dealer's
flooding needs 2^48.5. Lattigo's sampler scales a floating-point draw and is neither constant-time
nor exact at that width.

## Precision

A 64-bit table looked sufficient: about 2^-57 per sample and 2^-42 per upload. But a meter's privacy
rests on the noise of all 28,000 honest meters, in up to 32 rounds. That sums to 2^-22, which is
more than the delta of 1e-7 (2^-23). With 88-bit probabilities the measured distance of a table is
at most 2^-81, and the same sum is 2^-46.

## Options

Nanoseconds per sample, AES-CTR included, on one core of a shared AMD EPYC virtual machine.

| Sampler | Sigma 3.2 | 12.1 | 38 | 139 | 2^48 |
| --- | --- | --- | --- | --- | --- |
| Scan of a 128-bit cumulative table, Go (`experiments/cdtsampler`) | 27 | 160 | 498 | 1,804 | impossible |
| Alias table and convolution, Go, first version | 311 | 817 | 962 | 1,425 | 11,239 |
| The same, with the scan in its own function | 117 | 254 | 346 | | |
| The same, two entries per iteration (dropped) | 150 | 336 | 426 | | |
| **The same, AVX2** | **3.6** | **4.9** | **8.3** | **12.5** | **98** |

The plan was to vectorize the cumulative scan. It does a multiword comparison per entry, so by
instruction count even AVX-512 would need about 30 operations per sample at sigma 12, and it was not
built. The alias method compares once per sample and needs only a constant-time lookup. A byte
shuffle looks up 16 entries for 32 samples in one instruction, so AVX2 is enough. AES is now half
of the time; going further needs a VAES generator in place of the standard library's.

The portable alias scan is slower than the cumulative one for small sigmas. It stayed because a
dealer must derive the same deal from its seed on any hardware, so both paths must give the same
samples. It costs a meter without AVX2 about 10 ms per round on this processor. Inlined, the scan ran
three times slower, hence its `go:noinline`.

## Wide sigmas

`x = 4*y + z`, where `z` has sigma 12, is a discrete Gaussian to within a factor of 1 + 2^-187 if
`x` has a sigma above 24. Recursing on `y` gives any width at 2 bits per lookup, so flooding needs
no second sampler. A radix of 5 would be sound too, but saves only 14% of the lookups of a vector that
takes 0.4 ms per deal.

## Testing

Random input reaches the second byte of a threshold once in 256 samples, and the tenth never. A
test therefore constructs inputs that differ from each threshold in each byte, and another computes
each table's exact distance from a 192-bit reference.
