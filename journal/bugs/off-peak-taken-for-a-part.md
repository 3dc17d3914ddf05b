# Off-peak was taken for a part of peak

An independent model that tested the readers' fixes found this. `Peak consumption` beside `Off-peak consumption` was refused. No release had the bug.

## Cause

A name whose words were a subset of another's was enough to suspect a total.

## Fix

The values must agree: most nonzero values of the supposed part have to coincide with those of the total.

## Test and cost

`TestUnambiguousVariantsAreRead` in `internal/forecasting/readings`. The refusal now comes after the whole file is read.
