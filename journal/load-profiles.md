# Load profiles

## Problem

Private training worked, but no forecast reached the utility: every forecast stays on its meter.

## What to release

A Python prototype, whose daily round is in [experiments/daily-forecast](../experiments/daily-forecast), compared two designs on four synthetic fleets of 300,000 homes with their true groups. Cells are hourly errors of the
fleet's second year, in percent of the mean absolute load, and epsilon is per year.

| Method | Error | Rounds a year | Bytes per meter |
|---|---|---|---|
| Mean of the last 7 days | 13.2 | | |
| Top-down regression on the exact total | 6.2 | | |
| A daily round that sums the meters' forecasts, epsilon 1 | 6.9 | 365 | 7 MB |
| Regression coefficients, without noise | 6.7 | 4 | 0.2 MB |
| **Regression coefficients, epsilon 1** | **7.1** | 4 | 0.2 MB |
| The same in one round | 8.9 | 1 | 0.2 MB |
| The same with gaps as zero, instead of the ridge fit | 10.6 | 4 | 0.2 MB |

Neither private design beats the top-down forecast of the total. The daily round is slightly more accurate, but needs 1,376 online homes per
group instead of 389. The coefficients also describe the groups. The constants (first clip factor 8, later 1 to 4, ridge penalty 0.01, four
frequency bands) were tuned on a fifth fleet and on the real homes that are reported, so the real figures are optimistic.

The Go code gives 7.1, 7.1, 7.4 and 7.1 on the four fleets, with a bias within 0.4%. It spends 10% of the squared norm on the quality metrics,
which the prototype's figures leave out. Its Swiss error of 6.3% is not comparable with the prototype's 9.6%, because it skips the days without weather.

One change from the prototype: a regressor that is constant in the measured year, such as cooling degrees in a cool summer, is divided by 0.01 in the
orthonormalization. A later heat wave would multiply its noise by up to 100. Regressors are therefore clamped to their measured range plus half of it.

The ridge fit has since changed for [homes with short histories](profiles-of-short-histories.md).

## How to run it

| Option | Outcome |
|---|---|
| A separate signed task with its own recipe and noise | Not built. The authority would sign twice a year, meters would lose their forecasting models meanwhile, and servers would keep two task states |
| A second noise multiplier and dimension in one task | Not built. It doubles the lattice parameters, the policy check and the accounting, to make four uploads a year smaller |
| **An ordinary round of the training task, marked in its bundle** | Shards, key holders, verifiers and proofs are unchanged |

The chosen option works because any upload has the same norm bound, whatever it holds. Its price is that a profile has the training's noise. A separate
release at epsilon 1 has a multiplier of 12.1 when all upload, which is that of 13 participations at epsilon 4. The first estimate for the default of 33 was 13.3, but
it multiplied by the square root of `min_upload_fraction` instead of dividing. The multiplier is 19.0, or 19.5 with the ciphertext's rounding. The fleet's
error then rises from 7.2 to 7.4, but that of the night shifts from 6.1 to 8.2, and that of the London homes from 8.8 to 9.5. [Scaling and better shrinkage](#the-default-noise) recovered that.

Servers only append each slot's mean to a record in the bundle. Meters and the operator's tools derive the same reference profile and clip norm from
that record, so the rounds need no running operator command, and servers link no model. For the same reason the operator's tool sends the dashboard its plots.

Homes that have uploaded stay out of later rounds, so rosters shrink: 40,000, 34,700, 30,000 and 26,000 at the reference size. `plan` lowers the minimum
roster accordingly. The alternative, free uploads of pure noise, would keep the rosters full, but needs an exception in the ledger, in the shards' participation limit and in
the checker.

## Rounding

The first encrypted run of 300,000 homes in their true groups had an error of 7.9%, where a fit without noise has 7.2%. The clip norm is 127 over about 4,000
coordinates, and a typical upload uses a quarter of it. Most rotated values are then below one half, and those of similar homes round in the same direction, so
the errors do not cancel: 100 equal homes had the rounding error of one, 0.30. Meters now fill the discarded values with random signs up to a squared norm of 0.8,
which the rotation turns into independent dither. That alone took the same run to 7.4%.

## The default noise

With the default multiplier of 19.6, four errors were at or above their limits. A second multiplier, or two uploads a year, would have taken budget from the training and changed the
ledger, the shards and the checker. But the upload wasted its norm: about 85% of a home's squared deviation is in the constant regressor, much of it along the group's own profile, because
homes differ in size. That component is skewed, so clipping it biased the small groups, and a larger clip norm added noise to all 288 values.

The options ran in NumPy on the regressions of three other synthetic fleets (seeds 11 to 13, up to 5,000 homes per group), with 6 to 36 draws of the noise, and on the London and Swiss homes.
Rows with different numbers of draws differ by up to 0.4 for the night shifts.

| Change alone | Vehicle | Storage heater | Night shift | Battery | London | Swiss |
|---|---|---|---|---|---|---|
| *Limit* | 5 | 18 | 8 | 40 | 9.5 | 11 |
| None | 5.1 | 18.0 | 8.3 | 38.6 | 9.5 | 7.9 |
| None, at epsilon 1 | 4.3 | 16.5 | 6.2 | 33.5 | 8.7 | 6.7 |
| **The other regressors times 1.5** | 4.4 | 17.2 | 7.7 | 37.3 | 9.4 | 7.9 |
| The same times 3 | 3.9 | 17.5 | 9.1 | 38.3 | 10.2 | 9.0 |
| High frequencies times 2 | 4.5 | 17.1 | 8.2 | 37.3 | 9.3 | 8.3 |
| **The component along the profile times 0.5** | 5.1 | 18.0 | 7.8 | 38.3 | 9.2 | 6.8 |
| **A clip factor of sqrt(count / z) / 10 instead of / 8** | 4.5 | 16.9 | 8.7 | 38.6 | 9.8 | 9.1 |
| **A first clip factor of 6 instead of 8** | 5.1 | 17.7 | 7.8 | 38.0 | 9.4 | 8.7 |
| **Empirical Bayes instead of James-Stein** | 4.8 | 17.4 | 7.9 | 39.1 | 9.3 | 7.9 |
| 5% of the squared norm for the metrics instead of 10% | 5.0 | 17.8 | 7.9 | 38.3 | 9.4 | 7.9 |
| The bold rows, and a least norm of 0.75 of the fleet's instead of 0.5 | 3.9 | 15.9 | 6.4 | 35.9 | 8.9 | |

A smaller clip norm alone trades noise for bias, and pays only once the size is scaled down. A first clip factor of 2 to 4 suits the synthetic homes better, but the Swiss homes use three times
the default `--mean-load`, and then come out 12 to 31% too low. With all changes but the shrinkage, the night shifts still missed their limit in 4 of 36 draws; with it, in 2.

The Go code then ran on four full fleets that had no part in the choice. Every limit holds on each. The real homes had a part in it, so their 9.0% and 7.4% are optimistic.

| Seed | Fleet | Standard | Heat pump | Solar | Vehicle | Storage heater | Night shift | Battery |
|---|---|---|---|---|---|---|---|---|
| *Limit* | 7.8 | 4 | 7.5 | 20 | 5 | 18 | 8 | 40 |
| 2 | 7.0 | 3.0 | 6.2 | 18.3 | 3.4 | 15.8 | 6.3 | 37.2 |
| 3 | 7.1 | 3.2 | 6.2 | 18.7 | 3.3 | 15.3 | 6.0 | 34.7 |
| 4 | 7.4 | 3.1 | 6.4 | 18.3 | 3.9 | 15.1 | 5.2 | 35.4 |
| 5 | 7.0 | 2.8 | 6.6 | 17.5 | 3.7 | 14.5 | 6.5 | 36.4 |

The scaling is a public, linear map before the clipping, so an upload's norm bound, its noise and the accounting are unchanged, and training rounds do not use it.
