# The code 999.9 was published as sunshine

An independent model that tested the readers' fixes found this. A day with 24 such values gave no warning.

## Cause

999 and 999.9 are possible irradiances, so they were never taken for codes.

## Fix

They are measurements only beside another measurement that is at least half as high. Treating them always as codes was rejected, because a 3-hour value is over a quarter of its day.

## Test and cost

`TestDayIsRightOrAbsent` in `internal/forecasting/weather`. A single code beside 500 W/m² or more counts as a measurement.
