# Winter weather in 3-hour steps was refused

An independent model that tested the readers' fixes found this. With 110, 130 and 15 W/m² by day and empty cells at night, no day was complete.

## Cause

Empty hours counted as night only between values below half of the day's peak. A long step has no such value on a short day.

## Fix

The limit grows by 200 W/m² for each hour by which the step exceeds one.

## Test and cost

`TestEquivalentIrradianceCells` in `internal/forecasting/weather`. If every nearby day of such a file lacks its last daylight value, that value may count as 0.
