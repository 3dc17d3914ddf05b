# A gap voided the wrong hour in zones with a half-hour offset

An independent model that tested the clients found this. In Darwin, two tariff registers without the reading of 12:15 lost the hour from 11:00, and the hour from 12:00 counted with half of its energy.

## Cause

The bounds of a register's gap were copied before the samples had their local offset.

## Fix

They get the offset first.

## Test and cost

`TestRegisterGapVoidsItsOwnHourInAnyZone` in `internal/forecasting/readings`. The fix has no cost.
