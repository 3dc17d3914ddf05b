# A circuit without a schedule lost hours

The model that fixed the gaps in channels left this as a known issue. A circuit without rows for four hours a day, at varying times, lost those hours. 6d543f8 read it correctly, because it took every absent row of a second channel for 0.

## Cause

Only a time of day that the channel lacked on most days counted as off.

## Failed attempt

A channel counted as off in its gaps if it was never 0, lacked over an hour on most days while another ran, and had most of its missing time in such gaps.
That [turned the dropouts of a phase into zeros](dropouts-counted-as-zero.md), and was undone. The two files are equal, so the hours stay missing, with a warning
(`TestKnownIssueIrregularCircuitWithoutZerosHasGaps` in `internal/forecasting/readings`).
