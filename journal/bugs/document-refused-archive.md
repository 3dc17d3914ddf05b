# A text document refused its ZIP archive

An independent model that tested the readers' fixes found this. A `notes.txt` with `Generated on July 28, 2025` was read as data. No release had the bug.

## Cause

Any line with a number after a comma counted as a row.

## Fix

A member needs several lines with both a time and a number, or, as a text file, a third of digits.

## Test and cost

`TestUnambiguousVariantsAreRead` in `internal/forecasting/readings`. A table of one row with an unusual extension is skipped, with a warning.
