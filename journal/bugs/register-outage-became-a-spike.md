# A register's outage became zeros and a spike

An independent model that tested the readers found this. One of two sensors failed for 18 hours, and its 11 kWh counted in the last interval, without a warning. 6d543f8 reported a gap.

## Cause

A row of another register counted as proof that this one had been idle, but a sensor can fail alone. In addition, a gap that the interpolation had left was judged again with a higher limit, which moved 2 kWh between the hours of two tariffs.

## Fix

The rule is removed for regular and irregular timestamps, and so is the one for frequent short steps. A gap of the interpolation stays a gap. Bounding the step's energy was rejected, because a single lost row fits any usable bound.

## Test and cost

`TestOutageOfOneRegisterIsAGap` in `internal/forecasting/readings`. [Registers that are logged on change](on-change-register-lost-energy.md) lose hours again, with a warning.
