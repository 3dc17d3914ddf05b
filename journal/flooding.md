# Flooding and the header modulus

## Problem

A decrypted coefficient is the message plus `e*u + e1*s + e0`, summed over the meters. That noise
is linear in the secret key, so it must be hidden by wider flooding noise. Each bit of flooding is a
bit of modulus, which costs 512 bytes in every upload and in every public key.

## Who adds the flooding

If each member adds its own, interpolation multiplies it by the Lagrange coefficients, unless the
responders are known in advance. A dropout then forces a retry, and two answers leak the member's
share. So the dealers share the flooding along with the key. A decryption share is then a point on
a fixed polynomial, and Reed-Solomon decoding can correct wrong ones. The costs are a deal of twice
the size, and 2.2 bits of modulus, because each of the 20 dealers must flood enough alone.

## Budget for at most 50,000 meters

| Term | Bits |
| --- | --- |
| Sigma of the decryption noise | 22.5 |
| Flooding factor | 26.0 |
| 20 dealers | 2.2 |
| 8.5 sigmas, both signs | 4.1 |
| Two key lanes | 28.2 |
| Margin left for the rounding of `c0` to 39 bits | 1.0 |
| Modulus | 84 |

The flooding is only as good as the prediction of the noise, so a test measures that noise: over
1,024 canaries its sigma was 1.006 times the prediction.

| Flooding factor | Modulus bits | Ciphertext | Public key | Statistical distance |
| --- | --- | --- | --- | --- |
| **2^26** | 84 | 143,065 | 38,401 | 2^-21 (Kullback-Leibler divergence 2^-41) |
| 2^40 | 98 | 150,265 | 45,569 | 2^-35 |

The wider flooding costs 14 KB per meter, misses the upload goal, and still falls short of 2^-40. A
key decrypts once, and a divergence of 2^-41 leaves a key-recovery attack no usable signal, so 2^26
stayed. It is one constant, `header.FloodingFactor`.

## Tail factor

A factor of 8 gives 2^-45 per value. With 8 slots of 45,000 values that is 2^-27 per round by the
union bound, which misses 2^-30. A factor of 8.5 gives 2^-51 and covers the largest accepted shape.

## Largest modulus

The first limit was 109 bits, from the Homomorphic Encryption Standard. The estimator in the tests
puts that row a fraction of a bit under 128, so the limit is 108. With 8 slots, even 4,000,000 meters
need only 93.

## Canaries

A meter that adds a constant `K` to `c1` makes the committee decrypt `K*s`. The canaries have only
2^6 times the noise as flooding, so they fail once `K*s` passes 2^34, while one dealer's flooding on
the other coefficients has a sigma of 2^48.5. They cannot be rescaled like the rest of `c0`: 39 bits
would round to 2^45. Sending all 16 at full precision costs 176 bytes.

## Verifying a deal

The first plan had three Fiat-Shamir combinations per 54-bit prime, 162 bits. That ignores the
dealer's choice: it wins if any 21 inconsistent shares pass, and there are 2^71 subsets of 21, which
leaves 91 bits. The count is now derived from 128 + 71 bits: 5 combinations for 42-bit primes.
Verifying a share takes 0.5 ms.
