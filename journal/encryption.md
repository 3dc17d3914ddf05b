# Choice of encryption

## Problem

Each of 40,000 meters encrypts 8 x 4,100 small integers, and a committee that loses 30% of its
members decrypts only the sums. On a slow link the bytes per meter decide the round time, and on one
machine the CPU per meter does. The key must be new in every round and have no trusted dealer.

## Schemes

| Option | Verdict |
| --- | --- |
| Packed threshold Paillier (`experiments/paillier`) | A key needs a dealer or a distributed RSA modulus, which is too slow to repeat each round. Encryption is orders of magnitude slower. |
| Multiparty BGV (`experiments/bgv`) | Every value pays for the flooding bits, twice (`c0` and `c1`): 393 KB per upload with the densest packing. The stock decryption needs the set of responders in advance, and a retry with another set leaks the key. |
| **A symmetric ring-LWE body under a threshold header** | Values cost only the 20 bits of their sum, and only the keys pay for flooding: 143 KB. |

`journal/peers.md` compares the three in one run.

## Bytes

The target was 149,000 bytes per ciphertext, with three key coefficients in each header coefficient.
Each row below undoes one decision, with the parameters derived again (8 x 4,100 values, roster
40,000 of at most 50,000).

| Variant | Header bits | Ciphertext | Public key | Deal share |
| --- | --- | --- | --- | --- |
| **As built** | 84 | **143,065** | **38,401** | 86,001 |
| Three key coefficients per header coefficient | 98 | 148,425 | 45,569 | 83,761 |
| `c1` not rounded | 83 | 144,601 | 37,889 | 84,977 |
| Public key not rounded | 83 | 143,065 | 42,497 | 84,977 |
| 12 bits of the public key dropped, not 9 | 85 | 143,577 | 37,377 | 87,017 |

- Two per coefficient looked impossible: 8 x 1,024 / 2 fills all 4,096 coefficients and leaves none
  for counts and canaries. Setting the last 8 coefficients of each key to zero frees 32. The body's
  LWE dimension falls from 1,024 to 1,016, and its estimate is still 148 bits at the largest modulus.
- The lanes use an odd radix (17,489), not a bit field. The summed key needs 14.1 bits, and a field
  would round that up to 15 in each lane.
- Rounding `c1` must be unbiased. Rounding half up has a mean error of 0.5, which grows with the
  roster and not with its square root; at 50,000 meters it would be 19 times the whole decryption
  noise. Ties therefore go to even.
- Dropping 12 bits of the key saves 1,024 bytes down and costs 512 up. The uplink is the slower
  direction, so 9 stayed.

Considered and not built:

- A power-of-two header modulus. Shamir sharing would need a Galois ring.
- Ring degree 2,048. It allows 54 bits; the noise and the flooding alone take 55.
- Seeds in place of 19 of a deal's 100 shares. It would cut a deal from 8.6 to 7.0 MB, but shares
  would have two sizes. The target of 8 MB is missed by 8%.

## Speed

One core of a shared AMD EPYC virtual machine; times vary by a factor of up to 1.5 between runs.
The first version already had the AVX2 sampler (`gaussian-sampler.md`).

| Change | Measured alone | Operation before | After |
| --- | --- | --- | --- |
| NTT with AVX-512 IFMA | Product of degree 1,024: 10.0 to 1.1 µs; 4,096: 47 to 7.6 µs | `Encrypt` 1,460 µs | 350 to 390 µs |
| AVX-512 addition of `c1`, without a temporary | Per header: 27 to 1.0 µs | `Sum.Add` 76 µs | 4.6 to 6.3 µs with the next row |
| AVX-512 addition of packed vectors | About 49 to 4 µs, by subtraction | | |
| AVX-512 modular addition | | `NewDeal` 62 ms | 17 to 21 ms |

The "before" run was on a busier machine: Lattigo's BGV encryption took 5.0 ms in it, against 3.4 to
4.2 ms later. In three later runs, noise and encryption together took 0.53 to 0.56 ms, 6 to 8 times
less than BGV, and addition took 19 to 25 times less than BGV's 113 to 122 µs.

CPUs without AVX-512 used Lattigo's NTT, which was over half of `Encrypt`. AVX2 has no wide integer
multiplier, but a fused multiply-add recovers the rounding error of a float64 product exactly, which
is enough for primes below 2^50. The same constant-geometry driver now runs either kernel set. With
AVX-512 disabled, in five alternating runs on a busy machine:

| Change | Operation | Before | After |
| --- | --- | --- | --- |
| NTT with AVX2 and FMA | `Encrypt` | 1.30 ms (0.86 to 1.68) | 0.61 ms (0.48 to 0.82) |
| AVX2 modular addition | `NewDeal` | 35 ms (33 to 53) | 20 ms (18 to 25) |

AVX-512 took 0.55 ms (0.35 to 0.66) for `Encrypt` in those runs, so little is left to gain in the NTT.

- **Sums are never unpacked.** With each element's top bit masked, a packed vector adds like one long
  integer. That works for any width, so widths can be exact, and a sum's encoding is a copy.
- Every modulus in a ciphertext except the canaries' is a power of two, and `c1` may be any bit
  string. Validation therefore reads about 300 bytes.
- The NTT uses the constant-geometry order. Every layer has the same access pattern, so one short
  kernel replaces the three special cases for strides below the vector length.
- A deal evaluates its polynomials by forward differences: 19 additions per point and no
  multiplication.
- A wrong guess: the portable packed addition was expected to take about 10 µs, and assembly to be
  unnecessary. The compiler's code took five times that.

What remains in `Encrypt` is spread out: NTT 25%, bit packing 14%, AES 8%, and scalar passes over
the coefficients. Vectorizing those might halve it, which would save about 0.2 ms per meter.
