# A few longer intervals became gaps

## How it showed

The model that listed the known bugs showed that up to five longer intervals inside a file were read as short ones with gaps. Three
hourly rows among quarters of 1 kW gave 9.75 kWh instead of 12.

## Cause

Only the steps between timestamps gave the length, although many files state it.

## Fix

A period, an end column or a duration column gives the length. Without one, two to five equal longer steps give a warning, and three or
more refuse a complete file that has no other gap. Refusing all of them was rejected, because random loss produces such runs.

## Cost

A single longer interval without a stated length remains a gap. No fix is possible, because the file equals one that lost rows.

## Test

`TestStatedLengthOfALongerInterval`, `TestIntervals` and `TestKnownIssueUnstatedLongerIntervalIsAGap` in `internal/forecasting/readings`.
