# Short histories shrank the responses to sunshine, heat and frost

**Finder.** An independent tester of the demand's fixes. With 90 days, solar roofs moved by up to 11% in the next week, and single days by over 20%, beside a stated error of 0.1%.

**Causes.** Each home's ridge penalty shrank the responses that its days hardly showed, and a short history's fit was extrapolated to the whole year. One list of gaps could not tell new meters from those whose readings had ended.
And all homes share the errors of the weather forecast, so 90 days do not determine a solar group's day within 5%, whatever the estimate.

**Fix.** [Homes upload projections, and the estimate solves once per group](../profiles-of-short-histories.md#projections-instead-of-fits). `noise_sd_kwh` includes what the days leave uncertain, which the homes measure with probes of their residuals.

**Cost.** An upload has 343 values instead of 330, with the same norm, noise and charge.

**Test.** `TestShortHistoriesGiveTheResponsesToSunshineHeatAndFrost`, `TestStatedErrorIncludesTheUnknownStartsOfHistories` and `TestStatedErrorIncludesWhatTheDaysOfSolarRoofsLeaveUncertain`.
