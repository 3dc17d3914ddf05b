# The advice named the wrong offset

An independent model that tested the readers found this. `Times in EST` with `America/Chicago` advised `Etc/GMT+6`, which shifted the file by an hour.

## Cause

Every abbreviation stood for the standard time of `--time-zone`.

## Fix

A table gives each abbreviation's offset. The home's zone only chooses among several meanings, as for CST. The refusal of a weather file names the offset too.

## Test and cost

`TestStandardTimeTitleAdvisesItsOwnOffset` in `internal/forecasting/readings`. An abbreviation outside the table is ignored.
