# A drifting daily register lost hours

An independent model that tested earlier fixes found this. A register that restarts at midnight lost two hours a night.

## Cause

Interpolation dropped the step of the restart.

## Fix

Drift no longer selects interpolation.

## Test and cost

`TestDriftingRegisterRestartsDaily`. The cost is that of [the fix for jumps](drifting-register-counted-jumps.md).
