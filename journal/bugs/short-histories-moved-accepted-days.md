# Short histories moved printed days by over 5%

**Finder.** The developer of the refusal, for holiday homes in small groups. A tester of the demand found it in large groups too, and by up to 37% in offices that heat only on working days.

**Cause.** There were two.

- The profile has one response to the weekday for all seasons, but holiday homes are occupied on more weekends in summer. No probe shows a season that a home lacks, so even a group without noise passed.
- Where noise hides the probes, the error is a share of the group's response to the weather. That was the response within the measured season, which is about zero for a heat pump's summer.

**Fix.** A day is also refused if 35% of the group's response to the weekday, times the usual multiple of its missing days, exceeds 5%. Days that are missing evenly over the year do not count for this.
The response to the weather is divided by the root of the measured fraction of a year.

The table has 16 seeds that were not used for tuning, in [the same simulation](../profiles-of-short-histories.md#the-error-of-printed-demand), with eleven kinds and seven levels of noise. Its cells are before and after this fix and [that of the gaps](new-homes-of-a-small-group-were-missed.md).
A day has *moved* by the difference between the forecasts from short and from complete histories, both without noise. The percentages are of the days in a measured season.

| Histories | Printed, in % | Without holiday homes and the three added kinds | Printed days that moved by over 5% | The worst, in % |
|---|---|---|---|---|
| Complete | 100, 99.99 | 100, 100 | 0, 0 | 0, 0 |
| A tenth has 120 days | 99, 92 | 99, 97 | 15, 9 | 9, 9 |
| A fifth has 100 | 91, 64 | 87, 77 | 447, 3 | 19, 10 |
| A quarter has 60 | 80, 50 | 73, 62 | 650, 2 | 17, 5.4 |
| Two fifths have 30 | 60, 35 | 48, 41 | 3,081, 7 | 28, 8 |
| Evenly from 30 to 355 | 51, 31 | 38, 37 | 2,732, 6 | 23, 6 |
| All have 200 | 52, 34 | 41, 40 | 5,192, 2 | 34, 9 |
| All have 90 | 41, 28 | 36, 32 | 1,958, 155 | 37, 25 |
| A quarter ends after 150 | 14, 1 | 14, 1 | 124, 13 | 17, 7 |

With 8,000 uploads in each of three rounds, 1,903 printed days had moved by over 5%, and none does now.

**What stays open.** The 197 days that remain are in smaller groups, whose noise hides the responses too. Their `noise_sd_kwh` was at least 18% of the day, and covered each one's whole error.
Such a group's upload looks like that of a steady load, whose days are right, so a bound that refuses one [refuses both](privacy-noise-refused-right-demand.md). It remains a [known issue](../../docs/known-issues.md#open-bugs).

**Cost.** A group whose weekend differs much from its week gets few days until most homes have a year, even if that difference is the same in all seasons. No format changed.

| Option | Outcome |
|---|---|
| 20% of the response to the weekday | 453 days with 90 days of readings still passed on the tuning seeds, and an estimated 180 with 40% |
| The root of the sum of both errors' squares | A steady pilot of 600 homes with 90 days lost tomorrow in 3 of 12 encrypted runs. With the larger of the two, it did in none of 18 |
| Count all missing days for the weekday | Outages of 90 days at different times lost a third of their days, which erred by 0.4% |
| A typical error of 6% of the response instead of 2.5% | An estimated half of the moved days still passed, by up to 23% |

**Test.** `TestDaysThatASeasonalWeekendLoadMovesAreRefused` and `TestWeakResponseOfASummerDoesNotCountAsThatOfAYear` fail without the fix. The first has the case of the earlier test of the known issue, which now shows batteries in winter.
