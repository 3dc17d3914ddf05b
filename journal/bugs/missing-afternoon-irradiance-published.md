# Days without afternoon irradiance were published

An independent model that tested the readers' fixes found this. 3-hourly rows whose irradiance always ended at noon gave no warning.

## Cause

With that step, any value up to 400 W/m² could be the last before the night.

## Fix

Empty hours beside the day's highest value are not night.

## Test and cost

`TestIrradianceThatEndsAtItsPeakIsIncomplete` in `internal/forecasting/weather`. Winter days with only two daylight values need zeros at night
(`TestAmbiguousEmptyNightNeedsZeros`), which the refusal says. Without a latitude, such a file equals one that lacks a daylight value.
