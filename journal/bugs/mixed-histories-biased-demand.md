# Histories of different lengths biased the demand

**Finder.** An independent tester of the demand's fixes. A fleet of heat pumps with 20 to 361 days of readings got up to 127% of its load. Without noise, a month of readings gave errors of up to 120%.

**Cause.** The estimate took gaps for whole segments, gave every home the same direction of the heating supplement, and forecast from any number of days.

**Fix.** It [places steps and mixes the directions](../profiles-of-short-histories.md#histories-of-different-lengths). That fleet now gets 95 to 105%. The cost is that under 15% of the period, or unseen frost or heat, gives no forecast.

**Test.** `TestHistoriesOfDifferentLengthsBiasNoMeasuredSeason`, `TestMonthOfReadingsGivesALevelAndNoForecast` and `TestShortHistoriesWithoutFrostGiveNoForecastOfFrost`.
