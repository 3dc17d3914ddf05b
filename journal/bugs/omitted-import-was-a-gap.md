# An omitted import beside export was a gap

The model that fixed the gaps in channels left this as two known issues. Solar homes whose files omit zeros lost their hours of pure export, if the import cell was empty or the home had a night circuit.

## Cause

Export stood in only for an absent row of the only import channel, and only if the two rarely shared an interval.

## Fix

Export also replaces an empty cell, and a gap in one of several channels.
Counting every such cell as 0 was rejected, because it would hide the dropouts of a home with gross metering. A cell that stays missing gives a warning.

## Test and cost

`TestExportReplacesOmittedImport` in `internal/forecasting/readings`. Extending the rule to files in which both directions share most intervals [hid dropouts](dropouts-counted-as-zero.md), and was undone
(`TestKnownIssueEmptyImportBesideExportIsAGap`).
