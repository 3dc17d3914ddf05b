# An outage of all export tariffs counts as zero

**Finder.** A lead from the work on gaps in export channels. While two alternating export tariffs both lack rows, the export is zero without a warning.

**Cause.** Gaps are searched in each export channel alone, and a tariff lacks rows every day.

**Fix.** None. The last rules that inferred gaps from absent rows voided ordinary files.

**Test.** `TestKnownIssueOutageOfAllExportTariffsCountsAsZero` shows it.

**Cost.** The bug is open.

**Later.** [Six fixed rules](../six-reader-rules.md) removed the known issue and its test. `readings inspect` refuses such a file, and names the option to pass.
