# Frequent weather hid a blocked round

**Finder.** An independent model that tested the fixes of the operator's tools. With weather published more often than the round interval, a round
that could not open left the state `running`, so no alert fired.

**Cause.** The state compared the interval with the age of the phase, which each publication resets.

**Fix.** The status has the time since the last round, and the state uses it. It costs nothing.

**Test.** `TestStatusCountsIdleTimeFromTheLastRound`, and the case "overdue after new weather" in `overview_test.go`.
