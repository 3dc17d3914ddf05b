# Registers that are logged on change lost energy

A model that reviewed the readers reported this, and 45 generated logs of a week reproduced it. A register in steps of 0.1 kWh, polled every 15 minutes, lost 28 of 91 kWh and 145 hours.
Two tariffs at irregular times lost 9 of 218 kWh.

## Cause

Between regular timestamps, every step of two to five intervals was a gap. At irregular times, another register's rows did not count as proof that the logger ran,
and the intervals with a register's first and last reading silently lacked its energy.

## Fix

The interpolation repeats a register's outer readings while the logger wrote others. A log whose steps show no interval is still refused, but the message now names `--interval-minutes`
(`TestRefusalOfARegisterNamesThePollingInterval` in `internal/forecasting/readings`).

## Failed attempts

Judging each short step alone still lost 17 kWh. Counting short steps as idle time if most of them added less than lost rows would, and any step that ended just after another register's row, reduced the logs with gaps from 18 to 6.
Both rules were undone, because they [moved the energy of an outage](register-outage-became-a-spike.md) to its end. The gaps remain, with a warning
(`TestKnownIssueBrieflyIdleRegisterHasGaps` and `TestKnownIssueIdleRegisterThatResumesAtHighPowerHasGaps`).
