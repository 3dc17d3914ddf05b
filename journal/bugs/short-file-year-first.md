# A short file with a leading two-digit year was misdated

The model that fixed the shifted readings noted this. A file of the day `26/03/10` was read as 26 March 2010. Two or three days across the end of a month were misread too.

## Cause

The year was last unless most changes of date changed only the last field.

## Fix

A change that keeps the first field counts for a leading year. Without evidence, the file is refused if both readings are valid and differ, and the leading year is at most the next one.

## Test and cost

`TestShortFileWithTwoDigitYearNeedsDateOrder` in `internal/forecasting/readings`. A file of the one day `13/01/25` needs `--date-order dmy`.
A first version let one truncated row, `13/01/20`, refuse a meter's file, so four-digit years now count as evidence.
