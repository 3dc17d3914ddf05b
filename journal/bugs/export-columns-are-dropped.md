# Export columns were dropped

## How it showed

An independent model that tested the readers got 26.577 kWh instead of 4.899 from the columns `import_1` to `export_24`, and 27.151
instead of 6.235 with `Export Rate 1 (kWh)`. Day columns named `hh_0` or `[00:30]` were refused.

## Cause

Only the first block of numbered columns was read, and a name had to be a bare time or number. The word "rate" marked a price.

## Fix

A name is split into a time or number and a label, and each label is classified as a channel. A unit, or the same word in the value
column, overrides a word such as "rate".

## Cost

A row with several blocks cannot list 25 hours, and is refused on that day.

## Test

`TestBlocksOfDayColumns` and `TestValuesThatAreNotConsumption` in `internal/forecasting/readings`.
