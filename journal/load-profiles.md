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

## How to run it

| Option | Outcome |
|---|---|
| A separate signed task with its own recipe and noise | Not built. The authority would sign twice a year, meters would lose their forecasting models meanwhile, and servers would keep two task states |
| A second noise multiplier and dimension in one task | Not built. It doubles the lattice parameters, the policy check and the accounting, to make four uploads a year smaller |
| **An ordinary round of the training task, marked in its bundle** | Shards, key holders, verifiers and proofs are unchanged |

The chosen option works because any upload has the same norm bound, whatever it holds. Its price is that a profile has the training's noise. A separate
release at epsilon 1 has a multiplier of 12.1 when all upload, which is that of 13 participations at epsilon 4. The first estimate for the default of 33 was 13.3, but
it multiplied by the square root of `min_upload_fraction` instead of dividing. The multiplier is 19.0, or 19.5 with the ciphertext's rounding. The fleet's
error then rises from 7.2 to 7.4, but that of the night shifts from 6.1 to 8.2, and that of the London homes from 8.8 to 9.5. A second multiplier would recover that.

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
