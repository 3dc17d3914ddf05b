# A reading before the clock was set became weeks of zeros

An independent model that tested the clients found this. The first row of a register was dated 60 days early. The meter forecast 4.6 kWh a day for a home that used 14.8, without a warning.

## Cause

A step of any length counted as idle time if it added little.

## Fix

Up to three readings that precede all others of the meter by more than a day are skipped, with a warning.

## Test and cost

`TestRegisterReadingBeforeTheClockWasSetIsSkipped` in `internal/forecasting/readings`. A register that really was idle for over a day after one of its first three readings loses that period.
