# One zero voids the idle hours of dense export

**Finder.** An independent model that tested the reader. One export value of 0 instead of 0.001 voided 340 of 2,161 hours. It is a regression since b7c98d8.

**Cause.** `resolveCoverage` infers from a single zero that the channel writes zeros whenever it is idle.

**Fix.** None was attempted.

**Test.** `TestKnownIssueOneZeroVoidsIdleHoursOfDenseExport` shows it, with a control.

**Cost.** The hours are missing, with a warning.
