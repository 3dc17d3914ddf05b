# Complete values were dropped as truncated

An independent model that tested the readers found this. `"950"` among values such as `"1,234"` Wh was missing, as were `0.0` and `11.25` among values with three decimals.

## Cause

A few rows with fewer decimals than the others counted as interrupted appends.

## Fix

The rule is removed.

## Test and cost

`TestCompleteValueWithFewerDecimalsCounts` in `internal/forecasting/readings`. [An interrupted append before later rows](interrupted-append-counted.md) counts again.
