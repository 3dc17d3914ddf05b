# Dropouts counted as zero

An independent model that tested the readers found this. A phase that lost three hours on most days counted as 0 in them, and so did an import that lost four middays beside export.

## Cause

Two rules took frequent gaps for an idle channel.

## Fix

Both rules are removed.

## Test and cost

`TestFrequentDropoutsOfAPhaseAreGaps` and `TestImportDropoutsBesideExportAreGaps` in `internal/forecasting/readings`. [Irregular circuits](irregular-circuit-lost-hours.md) and [some solar homes](omitted-import-was-a-gap.md) that omit zeros lose hours again.
