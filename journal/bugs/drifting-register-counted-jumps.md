# A drifting register counted a jump

An independent model that tested earlier fixes found this. A jump of 20 kWh in a minute counted as consumption.

## Cause

Drift selected interpolation, so the checks saw only 15-minute values.

## Fix

Drift no longer selects interpolation. Interpolation also leaves a gap at a step above 1,000 kW.

## Test and cost

`TestJumpOfADriftingRegisterIsLeftOut`. A drifting register needs `--interval-minutes` again (`TestKnownIssueDriftingRegisterHasGaps`). A smaller step counts as consumption, as in any register.
