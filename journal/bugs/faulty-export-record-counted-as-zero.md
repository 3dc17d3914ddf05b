# A faulty last export record counted as no export

An independent model that tested the readers' fixes found this. With the last NEM12 export record cut inside its date, that day had only import, and the noon forecast moved by up to 14%.

## Cause

A record without a date leaves no samples, and an export channel had no gap before its first or after its last day.

## Fix

On a meter, the days after the last export record are a gap. Those before the first are one if a row was skipped.

## Test and cost

`TestFaultyOuterExportRecordVoidsItsDay` in `internal/forecasting/readings`. After an export channel is removed, a meter lacks its latest days for up to a week, with a warning.
