# Zeros after a meter swap voided all later hours

**Finder.** An independent model that tested the fixes of the readings reader. A new meter whose export stayed at 0 lost 720 hours and its forecast.

**Cause.** Trailing zeros counted as missing readings.

**Fix.** The register is idle until its last zero. A test for a simultaneous decrease of another register was rejected, because a single counter can be reset too.

**Test.** `TestRegisterThatStaysZeroAfterAMeterSwapIsIdle` found missing hours without the fix.

**Cost.** A sensor that fails to 0 counts as idle, with a warning. `TestKnownIssueRegisterThatFailsToZeroCountsAsIdle` shows it.
