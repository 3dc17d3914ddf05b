# A daily import between exports voids hours

**Finder.** An independent model that tested the reader. A generated home with a battery, which imported only at 02:00 for 30 days, lost 709 of 2,161 hours. It is a regression since b7c98d8.

**Cause.** `hasImportBetween` ignores export, whose rows show the true interval here.

**Fix.** None was attempted.

**Test.** `TestKnownIssueDailyImportBetweenExportsVoidsHours` shows it, with a control.

**Cost.** The hours are missing, with a warning.
