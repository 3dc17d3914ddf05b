# Privacy accounting and the policy check

## Which conversion to epsilon

Meters must add up costs over tasks with different noise, so budgets are kept in zCDP, where costs add.
The choice was how to turn (epsilon, delta) into a rho. Noise multiplier z for 32 participations at
delta 1e-7:

| Epsilon | Classical, rho + 2 sqrt(rho ln(1/delta)) | Canonne-Kamath-Steinke | Noise saved |
|---|---|---|---|
| 1 | 65.22 | 56.31 | 14% |
| 2 | 33.09 | 29.37 | 11% |
| 4 | 17.00 | 15.50 | 9% |
| 8 | 8.93 | 8.34 | 7% |

The second costs a one-dimensional minimization. Any Renyi order gives a valid bound, so an inexact search
errs on the safe side. The exact curve of the continuous Gaussian would save a little more, but it is not
a statement about discrete noise; the tests use it as a floor that the conversion must not undercut.

z is rounded up to four decimals after a relative slack of 1e-9. Without slack the last participation
would depend on the rounding of a sum of 32 floats, which may differ between architectures.

## Sums of discrete Gaussians

The Kairouz-Liu-Steinke bound adds tau per coordinate to rho. The form `order * l2^2 / 2 + tau * dimension`
was compared with Google's published accounting code for that mechanism, not with the paper itself; a test
checks tau against exact convolutions at sigma 0.5 to 1, where it is large enough to see.

| Sigma per meter | Contributors, coordinates | Bound on the extra rho |
|---|---|---|
| 1 | 40,000, 8,132 | 1.7e5 |
| 2 | 40,000, 8,132 | 2.3e-8 |
| 6.4 | 4,000,000, 200,002 | 2.2e-163 |

Adding 1e-163 to a float64 changes nothing, so charging the exact term would only look like accounting.
Each upload is charged a flat 1e-12 instead, and the policy check compares the bound at the derived sigma
with that allowance. If the encryption's floor of 6.4 were ever lowered to 2, the check would fail.

## Margin in the sortition threshold

A key-holder ticket has probability 140/E. Setting E to the eligible meters of the smallest roster leaves
a round without 100 tickets too often; a lower E helps stolen keys too. For 28,000 eligible meters and
960 rounds:

| E over eligible meters | P(fewer than 100 tickets) | Largest safe stolen-key bound |
|---|---|---|
| 1.00 | 1.6e-4 | 700 |
| 0.90 | 7.4e-7 | 631 |
| **0.85** | 2.0e-8 | 596 |
| 0.80 | 2.5e-10 | 562 |

0.85 gives up 15% of a bound that is still twice the default of 1%, and tolerates an eligible fraction
that was somewhat overestimated. It sets the smallest roster at 240 eligible meters.

Range verifiers matter little in large fleets: for 500 stolen keys at E = 28,000, all 256 ranges together
add 1.1e-13 per round to the committee's 2.6e-12. In a small fleet they are the first to fall, since 18
stolen keys can capture a range but no committee.

Binomial tails are summed term by term in log space. As 1 - P(X < 20), a tail of 1e-15 would be rounding
noise, which is then multiplied by 256 ranges and up to 2^32 rounds.

## VRF key grinding: a flaw in the first version

The capture bound treats each stolen key's draw as independent of its owner's wishes. The first credential
format had only an `Eligible` flag, and meters generate their own keys. So whoever enrolls 20 meters after
a task's seed is public can generate VRF keys until each wins a chosen round: about 170 attempts per key at
E = 23,800. That captures a committee with certainty, far below the stolen-key bound.

| Option | Verdict |
|---|---|
| The authority generates the VRF keys | Private keys would leave the meter. |
| Sign a new task after every enrollment | Not enough: the old task still verifies for meters that have not seen the new one. |
| **The credential names the first task under which it may be drawn** | Chosen. It costs 4 bytes, and late meters still contribute at once. |

`Policy.IsEligible` is the check. The price is an order of operations: enroll, then sign. Both commands
say so.

## The default smallest roster

A fixed 70% of the online meters looks natural, and stalls the reference task before its end. With
300,000 meters, 40,000 online and 32 participations, only 19,259 online meters still have budget in round
240. `plan` derives the bound from that binomial (80% of it: 15,407), which lowers the default stolen-key
bound from 280 to 154.
