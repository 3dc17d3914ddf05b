# A logger that drifts gave no forecast

An independent model that tested the clients found this. Two weeks of rows that were 61 s apart had no complete hour, and a file of power gave no warning.

## Cause

Each row was moved to a whole minute, so the drift left one minute of each hour empty.

## Fix

Even steps whose timestamps pass through the whole interval count as drift. A register is then interpolated, and each interval gets the nearest value of power.
The first version sampled the timestamps with a constant stride, which hid the drift of 90 s steps in a file of three days.

## Test and cost

`TestDriftingLoggerLosesOnlyItsOutage` and `TestDriftingPowerKeepsItsHours` in `internal/forecasting/readings`. A row of power may count twice or not at all.

The energy of each step still has gaps, now with a warning (`TestKnownIssueDriftingEnergyRowsHaveGaps`). Dividing it among the intervals was rejected on paper:
that stage precedes the detection of registers and error codes, and would hide both.
