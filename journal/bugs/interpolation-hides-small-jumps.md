# Interpolation hides a register's small jumps

**Finder.** An independent model that tested [the fix for drifting registers](drifting-register-counted-jumps.md). With the `--interval-minutes 60` that the warning advised, a jump of 15 kWh in a minute counted as consumption,
and a daily register lost 17 of 202 kWh.

**Cause.** The checks after the interpolation see only whole intervals.

**Fix.** The warning no longer gives that advice. Each step now has the limit that other files have for outliers: 100 kW and 20 times the mean. The power is measured from the start of
the register's previous change, because a logger that polls an hourly sensor every 10 s sees an hour's energy in one step.

The first attempt failed on a meter, whose thinning of frequent readings had removed that change, so the jump was spread over minutes. Thinning now keeps it, if the rows ascend and no later reading is kept before the jump.

Smaller jumps **stay open**. A register that counts whole kWh already shows 60 kW in a minute, so a much lower limit would discard real consumption. The gaps at daily restarts stay too.

**Test.** `TestDriftWarningDoesNotAdviseInterpolation`, `TestJumpOfAnInterpolatedRegisterIsLeftOut` and `TestThinningKeepsAJump`. Without the limit, jumps of 5 and 15 kWh counted.
`TestKnownIssueSmallJumpOfAnInterpolatedRegisterCounts` shows one of 1.5 kWh.

**Cost.** The one or two hours beside a jump are missing. The summaries of 120 generated logs without jumps, with loads up to 43 kW, units up to 1 kWh and sensors as slow as hourly, did not change.
