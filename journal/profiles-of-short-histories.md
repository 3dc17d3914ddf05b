# Load profiles of homes with short histories

## Problem

The ridge fit pulled a home's days without readings toward its group's profile, which is zero in the first round. With 90 days of readings, `groups` gave 47% of the true load,
and nothing in a record said how many days the homes had. A home uploads once a year, so the first upload has to be right.

## Options

| Option | Outcome |
|---|---|
| Homes with a short history abstain | Not built. A fleet in its first year would spend its upload on nothing |
| A second block of coefficients for short histories | Not built. About 590 values do not fit the smallest model's upload |
| Upload the regression's right side, and divide by the coverage | Not built. The noise on the coverage would multiply the whole load |
| Keep the home's own level, and upload one coverage figure | Not built. It cannot say which season is missing, and leaves the responses too small |
| **Keep the home's own level, and upload its gaps in 13 segments** | The estimate inverts the homes' shrinkage where at least half have readings, and refuses other seasons |

A gap takes its norm from the coefficients, at most 0.29 of their 0.9, so a complete home pays nothing and the upload's norm, noise and charge are unchanged.
An error bar for an unmeasured season was rejected: summer readings do not bound a heat pump's winter.

## The penalties

The table has one round without noise, for 120 synthetic homes per group and six starting seasons. Cells are the worst error in percent. *Linear* is the worst day of a home whose load is exactly linear in
the heating degrees, with 90 days, in eight seasons. The others compare with the forecast from complete histories: the first 10 days if all homes have 90 days, and the worst month if a quarter has 60.

| Heating, sunshine, other responses, harmonics | Linear | 90 days: heat pump | solar | A quarter: heat pump | solar | storage heater |
|---|---|---|---|---|---|---|
| 0.01, 0.01, 0.01, 0 | | 13.5 | 24.5 | 4.8 | 9.3 | 6.3 |
| 0.01, 0.01, 0.01, 3 | 39.5 | 5.0 | 11.4 | 4.2 | 4.1 | 3.0 |
| 0.001, 0.001, 0.001, 3 | 17.2 | 2.7 | 9.4 | 8.3 | 7.5 | 3.4 |
| 0.001, 0.001, 0.1, 3 | 8.7 | 3.7 | 9.8 | 5.1 | 12.8 | 3.7 |
| 0.0005, 0.005, 0.01, 3 | 4.3 | 2.9 | 10.7 | 8.3 | 11.9 | 3.2 |
| **0.01, 0.01, 0.01, 3, with a supplement for heating at 0.0005** (first 7 days) | 3.7 | 3.8 | 11.4 | 4.2 | 4.1 | 3.1 |

Standard homes stay within 2.4% in all but the first row. No single set of penalties is best in both cases: a fleet of short histories needs the slopes that each home has seen, while in a mixed fleet those slopes are extrapolated to seasons
in which the load is not linear. The first guess, that clipping caused the mixed fleets' error, was wrong: a clip norm seven times as large left it unchanged. A home cannot know its fleet, so it uploads both fits. They differ along one direction per hour, which takes 24 values, and the estimate adds
that supplement only if the group has an unmeasured season. Undoing the penalty at the operator's end instead would multiply the noise by up to 20.

In a fleet of all kinds, the mean of the measured days is within 1% of the truth, and four weeks are within 4.3% of the forecast from complete histories. With only 30 short histories, which were by chance of other kinds than the rest,
that was 5.9%: the correction assumes that the homes with gaps are like the others of their group. The error grows with the distance from the measured season, for solar roofs to 13% or more after 11 to 14 days, so forecasts end after 7.
Solar roofs with 90 days still miss 5% in that week, with a mean of 4.0% and up to 11.4% of their small net load.

## Histories of different lengths

The first estimate took every gap for whole segments, and gave all homes the supplement's direction of the longest gap. It now places a step inside a segment, and mixes the directions of all lengths.
The cells are the worst day's error in percent, for a home that is linear in the heating degrees, over 13 starting seasons and without noise.

| Estimate | All have 90 days | A quarter has 60 | A quarter has 15 | Evenly from 20 to 365 |
|---|---|---|---|---|
| Whole segments, one direction | 3.9 | 7.4 | 35.0 | 65.5 |
| Least squares on the coefficients and the supplement, with steps | 34.4 | 3.5 | 6.1 | 9.7 |
| **Steps, and mixed directions** | 9.3 | 2.0 | 7.1 | 4.7 |

With 90 days, the steps add about six days to those that have a forecast, and 4 of 1,330 days exceed 5%. Histories of 15 to 43 days erred by 27 to 120%, so a forecast needs 15% of the period.
A group with an unmeasured season gets no forecast beyond half of the range that it has seen of frost or heat, which lowered the worst such day from 47 to 21%. The least squares did not improve solar roofs.

## Cost

With the same noise, the sampled fleet of 300,000, in which 10% have a short history, keeps its error of 7.2%, and the four full fleets have 7.0, 7.1, 7.1 and 7.4%, with every group within its limit. The London homes go from 9.0 to 9.3%, and the Swiss from 7.4 to 7.3%.
An upload has 330 values instead of 293, within the same ciphertext.

## Projections instead of fits

The penalties and the supplement above are gone. They left two errors, which a home that is exactly linear in the sunshine told apart. It erred by up to 20%, so the penalties were one cause.
Synthetic solar roofs kept most of their error without the penalties: a day's true sunshine differs from its forecast for all homes alike, which moves a day's load by 17%, and a fit on 90 such days by 5%.

A home now uploads its coefficients in regressors that are orthonormal over its *own* days. That is its sufficient statistic, whitened by the Cholesky factor of its Gram matrix, so its norm is that of the load that it has seen.
The estimate builds the mean of those factors from the gaps, and solves once. Plain sums of the right sides were not built, because their inverse amplifies the privacy noise in every direction that a season hardly varies.
The gaps before a home's first reading are uploaded apart from later ones. Twenty-four [probes](../internal/forecasting/profiles/probes.go) measure the group's shared residuals, and take only the norm that the coefficients leave.
When they were clipped together with those, the Swiss homes' error rose from 7.3 to 8.0%.

The cells are the root mean square and the worst error of a day in percent, before and after, without privacy noise. They cover every day with a forecast, in twelve seasons with weather seeds that were not used for tuning.
Linear homes are compared with their load, and the mean of 200 synthetic homes with its forecast from complete histories.

| Home | All have 90 days | A quarter has 60 | 75 to 103 days | A quarter has 60, an eighth lacks the last 60 |
|---|---|---|---|---|
| Linear in sunshine | 4.2, 20 → 0.1, 0.6 | 2.0, 11 → 0.7, 5.1 | 3.9, 19 → 2.5, 24 | 5.3, 18 → 0.7, 4.8 |
| Linear in heat | 1.1, 17 → 0.1, 0.5 | 1.8, 22 → 0.3, 10 | 1.1, 16 → 1.2, 7.3 | 2.3, 24 → 0.3, 10 |
| Linear in frost | 1.9, 17 → 0.0, 0.3 | 1.3, 11 → 0.2, 6.8 | 1.9, 15 → 0.8, 5.3 | 3.5, 19 → 0.2, 6.8 |
| Heat pump | 2.5, 11 → 2.4, 15 | 1.1, 6.1 → 0.6, 2.9 | 2.4, 11 → 2.3, 12 | 4.5, 22 → 0.6, 2.5 |
| Storage heater | 2.5, 13 → 3.0, 15 | 1.3, 7.0 → 0.7, 5.1 | 2.6, 14 → 3.0, 13 | 4.9, 27 → 0.7, 4.7 |
| Solar | 6.0, 34 → 5.1, 32 | 2.6, 18 → 1.2, 8.5 | 5.7, 28 → 5.8, 39 | 6.8, 27 → 1.1, 7.5 |
| Battery | 17, 109 → 14, 96 | 5.1, 28 → 2.8, 29 | 16, 98 → 14, 101 | 11, 42 → 2.6, 24 |

The synthetic groups with 90 days are thus hardly better, and no estimate can make them so. Their stated error now says that: the errors' root mean square is 0.6 to 1.0 of it. Of these 90,000 days, 19 exceed both 5% and three stated deviations, and 15 of those are batteries.
Before, about 13,000 did. On the week after 90 days of the London homes, the error against their readings fell from 6.6 to 4.0%, with 4.2% stated. In Vancouver it fell from 9.9 to 9.3%, with 7.2% stated.

| Choice | What was tried |
|---|---|
| A short history's responses weigh the fourth root of its fraction of the period, and its harmonics the square root | With a quarter at 60 days, solar roofs err by 1.8% with equal weights, 1.4% with these, and 1.1% with square roots. With 90 days and privacy noise, a linear solar home errs by 1.8, 2.3 and 3.2% |
| The harmonics' prior is 5% of the load | In the next week, solar roofs err by 5.2, 7.6 and 9.5% at 2.5, 5 and 10%, before the probes' variance was doubled. The responses' prior made no difference from 15 to 100% |
| Probes have signs for blocks of four days, and their variance is doubled | With daily signs and no factor, heat pumps' errors were 1.5 times the stated ones |
| The degenerate penalty falls with the square of a history's fraction | Unchanged, it shrank the response to winter's sunshine by up to 9% of a day's load |
| The distance to the solution with ramps instead of steps counts as an error | Histories that start within one segment look like a step. That gave errors of 20% on days like the earliest ones, which a constant relative error covered only if it was 40% |

## Days that are refused

The figures are the root mean square of a day's error, in percent of the sum of its hours' magnitudes. They cover twelve seasons with new weather seeds, and every day that had a forecast.
Two hundred synthetic homes of each kind stand for their group in a fleet of 300,000, with the default noise in four rounds. The *profile* is the forecast from complete histories without noise.

| Error | Fleet | Standard | Heat pump | Solar | Vehicle | Night shift | Storage heater | Battery |
|---|---|---|---|---|---|---|---|---|
| The profile against the day's readings | 6.7 | 3.0 | 6.5 | 17.9 | 4.3 | 3.2 | 8.3 | 35.0 |
| Privacy noise alone, against the profile | 1.2 | 1.3 | 1.6 | 1.9 | 1.6 | 4.5 | 3.2 | 13.6 |
| 90 days alone, against the profile | 2.0 | 1.7 | 3.1 | 5.1 | 1.5 | 1.4 | 3.6 | 12.3 |
| Their bias | -0.4 | -0.3 | -0.4 | -0.4 | -0.1 | -0.1 | -0.5 | -0.6 |
| A quarter at 60 days alone, against the profile | 0.5 | 0.3 | 0.7 | 1.6 | 0.3 | 0.2 | 0.8 | 2.9 |
| 90 days and noise, against the day's readings | 7.1 | 3.6 | 6.7 | 19.0 | 4.9 | 5.7 | 9.1 | 35.3 |
| Days that pass with 90 days, in percent | 0 | 48 | 4 | 0 | 11 | 1 | 0 | 0 |
| With a quarter at 60 days | 18 | 100 | 83 | 33 | 100 | 99 | 83 | 54 |
| With a tenth at 120 days | 96 | 100 | 100 | 100 | 100 | 100 | 100 | 96 |

No history brings a day within 5% of its readings: the first row is mostly the error of the weather forecast. Nor does it remove the privacy noise, which `noise_sd_kwh` states, and which shrinks the night shifts' load by 2%.
So the limit of 5% applies to what the missing readings add. The daily load that `groups` prints gets at most 2.6% from them.

A day is refused if, in any group, a multiple of the profile's error without privacy noise, plus the distance to the solution with ramps, exceeds 5%. The multiple is five times the fraction of missing days, and at most 2.5.
With 90 days, about 1,300 of 8,680 days of a group had moved by over 5%, and by up to 100%. Of about 800 that pass, 11 do, by up to 8.2%, and 10 of them are among the 50 or so of heat pumps. With a quarter at 60 days, those are 412 of 30,660, and 58 of about 24,200, by up to 10.4%.
All 58 are batteries, whose probes are lost in the privacy noise of 6,000 homes. These figures precede [a change](bugs/privacy-noise-refused-right-demand.md) of how the rule treats that noise.

| Option | Outcome |
|---|---|
| Three times the missing fraction | With a quarter at 60 days, 71% of the fleet's days passed, but a solar group's winter was up to 9.8% too high if the new homes had seen only summer |
| A multiple that grows with the root of that fraction | Not built. By the stated errors, it would refuse most days of a fleet with batteries in which a tenth of the homes is new |
| Omit only the uncertain groups | Not built. A job that adds up the rows would get a part of the demand |
| Merge uncertain groups with others | Not built. The groups would change from day to day |

## The error of printed demand

The simulation has 16 seeds of weather, start dates and homes that were not used for tuning, and every fourth day of the following year. The mean of 600 synthetic homes, or of 1,500 holiday homes, stands for a group.
It has 8,000 uploads in each of three rounds, with the default noise and without encryption. Smaller groups have 600 to 2,000 a round. The added kinds of [the comparison](bugs/short-histories-moved-accepted-days.md) are offices, a steady load and a mix of holiday and standard homes.

Each cell has the percent of the year's days that `forecast` prints for that group alone. Then follow the root mean square and the worst error of a printed day, in percent of the sum of its hours' magnitudes.

| Against the day's readings | A complete year | A quarter has 60 days | All have 90 days |
|---|---|---|---|
| Standard | 100: 2.5, 11 | 100: 2.6, 11 | 20: 2.7, 9.0 |
| Vehicle | 100: 2.7, 9.6 | 100: 2.7, 9.7 | 24: 2.8, 7.0 |
| Night shift | 100: 2.5, 9.3 | 100: 2.5, 10 | 21: 2.5, 8.2 |
| Heat pump | 100: 6.5, 27 | 83: 6.7, 25 | 1: 5.1, 9.5 |
| Storage heater | 100: 8.6, 42 | 77: 8.7, 42 | 0.3: 2.9, 4.3 |
| Solar | 100: 18, 101 | 39: 18, 93 | 0 |
| Battery | 100: 36, 224 | 9: 23, 116 | 0 |
| Holiday home | 100: 19, 53 | 0 | 0 |
| Standard, 700 a round | 100: 7.0, 25 | 100: 7.8, 27 | 22: 6.3, 21 |

**No history keeps every printed day within 5% of its readings, not even a complete year.** That error is mostly the day's own weather, and in a small group the privacy noise. Short histories add little to it on the days that are printed.

| Root mean square and worst, over the eight kinds | A complete year | A quarter has 60 days | All have 90 days |
|---|---|---|---|
| A printed day against the profile of a complete year without noise | 1.1 to 3.9, 17 | 1.2 to 1.6, 7.4 | 0.7 to 2.0, 4.9 |
| The worst that the missing readings alone add | 0 | 3.2 | under 5 |
| The daily load of `groups` against the readings of its measured days, without holiday homes | 0.4 to 0.9, 1.9 | 0.4 to 0.9, 1.9 | 0.4 to 0.9, 1.9 |
| That of holiday homes | 2.1, 4.7 | 1.9, 4.5 | 2.3, 5.5 |
| That of standard homes, 700 a round | 4.2, 7.5 | 4.7, 8.9 | 4.3, 7.7 |

## Rounding with halved gradients

An upload of 356 to about 365 values has hardly any room for [dither](load-profiles.md#rounding), which needs `--halve-gradients` and 671 to about 720 weights. The mean of 1,500 standard homes then kept a rounding error of up to 0.0014 per value, against 0.0001 with room.
That equals the default noise of about 14,000 uploads. Two encrypted runs of 2,500 homes with 356 values erred by at most 2.9% on a day, and their hours by 0.9 and 1.1 times the stated noise, so nothing was changed. No larger fleet was run.
