# An unsigned `last_day` hung the meter's worker

**Finder.** An independent tester of the privacy guards. A server that sent 2147483647 left one running goroutine per round, until honest rounds uploaded zeros.

**Cause.** The loop over the period compared dates, and wrapped around. The last day had no range.

**Fix.** The loop counts days, and the last day and the home count have ranges. It costs nothing.

**Test.** `TestParametersOutOfRangeAreRefused`.
