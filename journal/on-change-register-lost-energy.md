# Registers that are logged on change lost energy

A model that reviewed the readers reported this, and 45 generated logs of a week reproduced it. A register in steps of 0.1 kWh, polled every 15 minutes, lost 28 of 91 kWh and 145 hours.
Two tariffs at irregular times lost 9 of 218 kWh.

## Cause

Between regular timestamps, every step of two to five intervals was a gap. At irregular times, another register's rows did not count as proof that the logger ran,
and the intervals with a register's first and last reading silently lacked its energy.

## Fix

Short steps are idle time if most of them add less than lost rows would. The interpolation uses the other registers' times. A log whose steps show no interval is still refused, but the message now names `--interval-minutes`.
Judging each short step alone still lost 17 kWh. Counting every small step as idle time was rejected, because it would move the energy of lost rows to another hour.

## Test and cost

`TestCoarseRegisterThatIsLoggedOnChange`, `TestIrregularTariffRegistersKeepTheirEnergy` and `TestRefusalOfARegisterNamesThePollingInterval` in `internal/readings`.
Of the 45 logs, 18 had gaps and 6 still have, with a warning. Their idle steps end with as much energy as an outage would (`TestKnownIssueBrieflyIdleRegisterHasGaps`).
