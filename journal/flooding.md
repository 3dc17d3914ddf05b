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

## Charging the flooding to epsilon and delta

The paragraph above argued from key recovery, and the privacy accounting ignored the flooding. An audit
pointed out that a statistical distance of 2^-21 a round, and 2^-11 for a constant in `c1` that passes
the canaries, is far above a delta of 1e-7 (2^-23).

| Option | Result |
| --- | --- |
| Raise the flooding until the distance fits delta | A distance under 2^-36 a round needs 15 more bits for honest noise and 25 for the constant. The deal proof stops at 100 bits. |
| One Renyi divergence for everything | Wrong; see below. |
| Lower the canaries' flooding, to tighten their bound | Gains 2.6 to 4 bits per canary, but weakens one parameter to strengthen another. Not needed. |
| **A divergence for the honest noise, and a bound on what a malformed `c1` exposes** | 0.5% of epsilon and 13% of delta. The noise multiplier rises from 15.50 to 15.64. |

The first attempt was the second row, and it failed three times over.

- The canaries themselves. Their flooding is 2^6 times the noise, so they cost a rho of 2^-9 a round, and
  0.05 with parallel dishonest deals. The budget is 0.27. Balancing the canaries' flooding against the
  canary bound still left 2^-7.
- With room for 19 dishonest deals, a constant passes with 2^-11.5 flooding sigmas. That is a rho of 2^-12
  a round, which would need 1.5 times the noise after the triangle inequality.
- The wrong guess was that 16 canaries make a large error fail with probability `(bound/error)^16`. They are
  consecutive coefficients, so an error at one frequency makes them nearly equal. An error 16 times the
  flooding at the lowest frequency passes more often than delta (the test asserts it), and its divergence is
  in the hundreds. No charge in rho covers that.

But such an error discloses two dimensions of a key that has hundreds to spare, and an error that discloses
many has a wide spectrum and is caught. The first version of that bound called a frequency exposed from 4
flooding sigmas, and gave 2^-28 a round at a 100-bit modulus: 32 rounds would have used all of delta. From 16
sigmas, where the secret still has a sigma of 1, it gives 2^-35. The closed form is within 6 to 21 bits of
the exact probability for the worst band that was tried, the lowest frequencies.

The argument rests on an estimate of ring-LWE with linear hints, not on a reduction. Removing that assumption
needs a proof of `c1` that the committee verifies, not the replica.

### Truncated noise

The validity proof's bounds truncate the noise. The textbook charge is `(1 + e^epsilon)` times the statistical
distance of all rounds. With all 8 counts of every meter, that is 8e-9 at the defaults, but 1.7e-7 at
1,200,000 meters and 4e-7 at epsilon 8: both would have been refused. It also breaks when a later task raises
epsilon, because it multiplies the earlier rounds' term.

| Option | Result |
| --- | --- |
| Account at a lower epsilon where the term is too large | 12 to 20% more noise at 1,000,000 meters, and the budget would differ between tasks |
| Widen the bounds with epsilon and the roster | Works, but raises the release threshold, and does not survive a raised budget |
| Condition on typical totals, by Markov's inequality | Trades the factor of 55 for one of 10,000 |
| **Count two slots, and transfer the distance with one round's rho** | 3.5 times the distance instead of 55.6, over 2 counts instead of 8 |

The last is approximate zCDP, whose failure probabilities simply add, so the meter's ledger tracks them beside
rho. A policy with a very large rho per round (epsilon 100 in one upload) still amplifies the distance beyond
delta, and `plan` then adds noise.

### What the independent check found

A language model that had not written the argument recomputed it. It found no attack on epsilon or delta, and three faults in the text.

- "602 exposed frequencies leave 132 bits" was false as stated. An error in `X^256` exposes 512 frequencies, and lattice reduction then
  recovered 2,976 coefficients of the key in a second. The canaries stop that error, but the argument had not used them below the limit. The assumption is
  now restricted to errors that pass, and a test covers every subring.
- The proofs' zero-knowledge error was not charged. Multiplied by e^epsilon, it would have exceeded delta at epsilon 16. It is now part of
  the noise's distance, and adds 3% to that.
- The page claimed the 200-contributor gate against breached servers. With one stolen key, a breached replica can move counts between slots.
