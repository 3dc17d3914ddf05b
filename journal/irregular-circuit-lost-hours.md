# A circuit without a schedule lost hours

The model that fixed the gaps in channels left this as a known issue. A circuit without rows for four hours a day, at varying times, lost those hours. 6d543f8 read it correctly, because it took every absent row of a second channel for 0.

## Cause

Only a time of day that the channel lacked on most days counted as off.

## Fix

A channel is also off in its gaps if it is never 0, lacks over an hour on most days while another runs, and has most of its missing time in such gaps.
Replacing the schedule with this rule was shorter, but it turned the outage of a timed circuit into zeros, so both remain.

## Test and cost

`TestIrregularCircuitHasNoGaps` in `internal/readings`. A phase that fails for hours on most days counts as 0, with a warning. A circuit that is off rarely, briefly or for whole days
equals one that lost rows, and keeps its gaps (`TestKnownIssueRarelyIdleCircuitWithoutZerosHasGaps`).
