# Drift without seconds leaves gaps

An independent model that tested earlier fixes found this. Rows 61 s apart without seconds lost 330 of 336 hours.

## Cause

Whole minutes show no drift of the phase.

## Fix

[Rows of two minutes are fixed](two-minute-drift-lost-hours.md). With one minute, the file equals one with lost rows, so filling the gaps would be a guess.

## Test and cost

`TestKnownIssueDriftWithoutSecondsHasGaps`. The meter has no forecast.
