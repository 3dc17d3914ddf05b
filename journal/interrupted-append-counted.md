# A value that was cut off before later rows counted

The model that fixed faulty rows on a meter noted this. A logger that stopped after `1.4` of `1.405`, and went on in a new line, left a valid number.

## Cause

Only a last line without a line break was checked, and only if the value was in the last column.

## Fix

If a file pads its values to a fixed number of decimals, up to three rows that end with fewer are missing. A refusal was rejected, because error codes such as `-9999` look the same.
A plain `0` and a correction of an earlier row are exempt, because exporters and owners do not pad them.

## Test and cost

`TestTruncatedValueBeforeLaterRowsIsMissing` in `internal/readings`. A value typed into a padded file loses its hour until it is padded, with a warning.
In a file without padding, or if only `0` remains, the result equals a valid file, so no fix exists (`TestKnownIssueUndetectableTruncatedValueCounts`).
