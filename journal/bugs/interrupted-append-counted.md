# A value that was cut off before later rows counted

The model that fixed faulty rows on a meter noted this. A logger that stopped after `1.4` of `1.405`, and went on in a new line, left a valid number.

## Cause

Only a last line without a line break was checked, and only if the value was in the last column.

## Failed attempt

In a file with a fixed number of decimals, up to three rows that ended with fewer were missing. That [dropped complete values](complete-values-dropped.md), and was undone.
A refusal was rejected, because error codes such as `-9999` look the same. The shortened row equals a valid one, so it counts (`TestKnownIssueUndetectableTruncatedValueCounts` in `internal/forecasting/readings`).
