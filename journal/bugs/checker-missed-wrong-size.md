# `check` passed a wrong size of a released slot

An independent model that tested the checker found this. A history whose `noised_size` was 123, or the exact number of members, passed.

## Cause

No check read that field of a released slot.

## Fix

`totals` derives it from the total's count.

## Test and cost

The case "noised_size 250" of `TestEachViolationIsReported` in `internal/simulate/checker`. The fix has no cost. A `roster_count` that is one too high still passes,
because a meter that never got the answer to its check-in may be in the roster.
