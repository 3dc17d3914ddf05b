# An export column that is named like a price is ignored

**Finder.** An independent model that tested the clients. `Export (cost excluded)` was not subtracted, without a warning.

**Cause.** A name with a word of price and no unit counts as money.

**Fix.** None. Refusing such names would refuse ordinary files with a column `Export cost`.

**Test.** `TestKnownIssueExportColumnNamedLikeAPriceIsIgnored` shows it and the remedy.

**Cost.** The bug is open.

**Later.** [Six fixed rules](../six-reader-rules.md) removed the known issue and its test. `readings inspect` refuses such a file, and names the option to pass.
