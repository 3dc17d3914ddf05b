# Numeric placeholders count as readings

**Finder.** An independent model that tested the clients. An import of `-1`, a `0` beside the quality `missing`, and a stale register reading count without a warning.

**Cause.** The reader recognizes only textual placeholders and outliers.

**Fix.** None. A net import can be negative, an idle register repeats its reading, and the quality codes of CSV files have no standard.

**Test.** `TestKnownIssueNumericPlaceholderCountsAsAReading` shows all three.

**Cost.** The bug is open.
