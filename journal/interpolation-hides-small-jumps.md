# Interpolation hides a register's small jumps

**Finder.** An independent model that tested [the fix for drifting registers](drifting-register-counted-jumps.md). With the `--interval-minutes 60` that the warning advised, a jump of 15 kWh in a minute counted as consumption,
and a daily register lost 17 of 202 kWh.

**Cause.** The checks after the interpolation see only whole intervals.

**Fix.** The warning no longer gives that advice. The bug itself is open: a limit of 1,000 kW on each step catches only larger jumps, and a lower one would be a guess about the home.

**Test.** `TestDriftWarningDoesNotAdviseInterpolation` and `TestKnownIssueSmallJumpOfAnInterpolatedRegisterCounts`.
