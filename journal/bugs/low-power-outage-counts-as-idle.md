# An outage at low power counts as idle time

**This bug is open.** An independent model that tested the clients found this. A register of a home that uses 120 W lost its rows for some hours of a night, which became zeros and a spike.

## Cause

A long step that adds at most 0.5 kWh counts as idle time, because many loggers write a register only when it changes.

## Why it remains

The file equals one of such a logger. Counting these steps as gaps [loses most hours](on-change-register-lost-energy.md) of tariff and export registers.
The error is bounded by 0.5 kWh or twice the mean step, and the total is right. The inference now gives a warning.

## Test

`TestKnownIssueOutageOfARegisterAtLowPowerCountsAsIdle` in `internal/forecasting/readings`.

**Later.** [Six fixed rules](../six-reader-rules.md) removed the known issue and its test. Those hours are missing, as `TestOutageOfARegisterAtLowPowerIsMissing` shows.
