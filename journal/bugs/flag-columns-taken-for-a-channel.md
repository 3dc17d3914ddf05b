# Flag columns were taken for a channel

An independent model that tested the readers' fixes found this. Day rows with the quality flags `Q1` to `Q24` were refused. No release had the bug.

## Cause

The header alone decided that a block of unknown direction was ambiguous.

## Fix

Such a block is refused only at a row in which it has a nonzero number.

## Test and cost

`TestUnambiguousVariantsAreRead` in `internal/forecasting/readings`. Numeric flags need `--ignore-channel` (`TestNumericFlagColumnsNeedAnOption`), because the file equals one with an export block, which 6d543f8 dropped silently.
