# Rounds opened outside the window when the clocks went forward

**Found by** an independent model that tested the operator's tools.

**How it showed.** With `02:00-05:00` in New York, a round opened at 01:10.

**Cause.** `time.Date` resolves a local time that does not exist to either side of the change.

**Fix.** Such a bound is the instant of the change.

**Test.** `TestBoundInASkippedHourIsTheInstantOfTheChange`.

**Cost.** None.
