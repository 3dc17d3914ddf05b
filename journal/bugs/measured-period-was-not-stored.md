# The default period reached back to days that no meter stores

**Finder.** An independent tester of the demand. With weather that ended 200 days ago, `groups` gave 76% of the load. Another cluster, with a gap in its weather before the period, was refused although the period was covered.

**Cause.** The check compared the period with neither the meters' 400 days nor the weather's own days, but with a count of the whole series' missing days.

**Fix.** `operator measure` fetches the weather, counts the days of the period, and refuses one that starts over 400 days ago. It also refuses untrained groups. That costs two more requests.

**Test.** `TestPeriodMustBeStoredAndHaveWeather`, `TestMeasureRefusesWhatCannotBeRight`.
