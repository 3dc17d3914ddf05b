# Evenly spaced export voids later hours

**Finder.** An independent model that tested the reader. Seven exports two hours apart, before a winter without export, voided 1,206 of 2,161 hours. It is a regression since b7c98d8.

**Cause.** `inferLongRows` takes such a run for totals of unknown length, so its last row extends to the next row.

**Fix.** None was attempted. Limiting the last row to the run's step would bound the loss.

**Test.** `TestKnownIssueEvenlySpacedExportVoidsLaterHours` shows it, with a control.

**Cost.** The hours are missing, with a warning.
