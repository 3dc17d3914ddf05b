# A duration of 60 seconds was read as 60 minutes

An independent model that tested the readers' fixes found this. One minute's power filled the hour-long gap after it, which gave 143.95 kWh instead of 141. No release had the bug.

## Cause

Only the size of a duration decided its unit.

## Fix

The unit in the column's name applies. Stated lengths are ignored if most of them overlap the next row.

## Test and cost

`TestUnambiguousVariantsAreRead` in `internal/forecasting/readings`. The check takes one more pass over the samples.
