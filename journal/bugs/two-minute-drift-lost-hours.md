# A drifting logger of two minutes lost half of its hours

**Finder.** An independent reviewer of the limits, who tried the limit of drift without seconds with steps from 61 to 3,601 s. Rows 121 s apart lost 123 of 240 hours. From 301 s on, only the unfinished last hour was missing.

**Cause.** A step had to be below one and a half intervals. Whole minutes show the drift as a step of three minutes, which is exactly that bound. It was listed as equal to a lost row, which gives four.

**Fix.** From an interval of two minutes on, a step may be one minute longer. Including the bound for all intervals was rejected, because a step of 15 minutes among those of 10 is no drift.

**Cost.** None is known. A logger of one minute remains a limit.

**Test.** `TestDriftOfTwoMinuteRowsWithoutSecondsLosesOnlyItsOutage` fails without the fix, and also requires that a lost row voids its hour.
