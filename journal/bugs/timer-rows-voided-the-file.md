# The rows of a timer voided the file

**Finder.** An independent model that tested the fixes of the readings reader. A circuit that ran for an hour each Sunday voided 2,001 of 2,161 hours, and the forecast failed.

**Cause.** Every run of equal long steps counted as totals.

**Fix.** Beside an import channel with shorter steps, only export at midnight or more than twice a day does. Midnight alone does not decide for import, because timers run then too. Zeros void nothing.

**Test.** `TestCircuitOnATimerHasNoGaps` found missing hours without the fix.

**Cost.** Other totals count as one interval, with a warning. `TestKnownIssueUnstatedTotalsOfASecondChannelCountAsOneInterval` shows it.
