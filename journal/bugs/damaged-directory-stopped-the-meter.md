# A damaged list of servers stopped the meter

An independent model that tested the clients found this. After one flipped bit in the state file `directory`, the meter exited without a remedy, and `meter status` reported no problem.

## Cause

The meter required the file to be intact, although it works without it.

## Fix

A damaged file counts as missing, so the meter asks its configured servers.

## Test and cost

`TestMeterFetchesADamagedDirectoryAgain` in `internal/tests/adversarial`. One of the configured servers must still exist.
