# Outages at different times biased a group's demand

**Finder.** An independent tester of the operator's tools. Each of 456 homes lacked 90 days, at its own time of the year. `groups` printed 17.8 kWh a day instead of 20.9, and forecasts were up to 46% too low. Without the outages it printed 21.0.

**Cause.** A projection depends on all of a home's days together, and the estimate knows only each segment's mean gap. It assumed nested gaps, which is right for the starts of histories: a gap of a quarter meant that a quarter of the homes
lacked nearly the whole year. It also assumed that all hours of a day are missing together, and that every home with an outage started with the median home. A single early reading gave a short history the weights of a whole year.

**Fix.** A home imputes an outage from its own fit if the mean leverage of its hours is at most 1, and omits the whole days of any other. It uploads the imputed hours as 13 further gaps, so an imputed season still has no forecast.
The weights follow the number of days. Homes that omit all of the median home's days count as having started with the period. A home without any Saturday, Sunday or working day uploads zeros.

The cells are the worst error in percent for a home that is linear in the heating degrees, over four starting seasons and without noise. They are those of a day, except for the fourth row's hour.

| Gaps | Before | After |
|---|---|---|
| Each home lacks its own 30 days | 8.8 | 0.1 |
| Each home lacks its own 90 days | 28 | 0.3 |
| A random 80% of the days | 16 | 0.5 |
| Seven hours of each day, for 180 days | 53 | 0.2 |
| 90 days, and one reading nine months before them | 48 | 0.2 |
| 70% have 150 days, and 10% have ended before those | 9.0 | 0.1 |
| Each home lacks its own 180 days | 33 | 17 |

**Options.** The cells are the root mean square of a day's error for 48 synthetic heat pumps and solar roofs, against their forecast from complete histories.

| Largest leverage | Own 90 days | Own 130 days | Own 180 days | A quarter lacks the same 150 days |
|---|---|---|---|---|
| No imputation | 13.9, 17.8 | 18.0, 22.5 | 20.0, 28.6 | 0.8, 2.0 |
| 0.3 | 1.2, 2.0 | 14.0, 17.6 | 15.9, 24.8 | 0.9, 2.1 |
| **1** | 1.3, 1.9 | 2.7, 3.2 | 15.2, 22.6 | 1.4, 2.8 |
| 4 | 1.3, 1.9 | 1.7, 3.0 | 7.5, 8.7 | 2.0, 2.9 |

At 4, a shared outage gave 57 of 1,460 days an error above both 5% and three stated deviations, against none at 1. Outages of half a year at different times therefore still bias the estimate, and `forecast` [refuses it](uncertain-demand-was-printed.md).
Without the minimum of 14 days in the mean, short histories omitted the days of single missing hours: 60 days without a fifth of their hours erred by 26% instead of 1.3%.
A change of the estimate alone cannot work, because separate outages and a few ended histories upload the same gaps.

**Cost.** An upload has 356 values instead of 343, in the same ciphertext. Shared outages of 100 to 150 days err by up to 0.8 points more.

**Tests.** `TestOutagesBiasNoForecast`, `TestHomeThatLacksEverySundayHasNoUpdate` and `TestImputedSeasonHasNoForecast`. The longer upload shifted the random stream of `TestForecastStatesTheNoiseOfALaterRound`, whose 100 trials then
gave 1.09. With 4,000 trials it gives 1.000 before and after, so it now has 1,000 trials and half the tolerance.
