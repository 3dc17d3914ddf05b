# A dash in a row of units was refused

A model that generated variants of readings files found this. The row `,,-` below the header was refused for its empty meter ID.

## Cause

Only an empty cell counted as stating no unit.

## Fix

A dash does too.

## Test and cost

The case "dash as a unit" in `internal/forecasting/readings/exports_test.go`. The fix costs nothing.

An independent model that tested the clients later found that a weather file was refused if its row of units had only dashes. Such a row now states nothing, which `TestUnitsRowOfDashesStatesNothing` shows.
