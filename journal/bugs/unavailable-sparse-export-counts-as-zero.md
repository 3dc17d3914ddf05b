# Unavailable sparse export counts as zero

**Finder.** An independent model that tested the fixes of the readings reader. The README advised writing `unavailable` during an outage, which had no effect on interval export without zeros.

**Cause.** A missing value counts as idle time in a channel that has values only while it is active, because some sensors are unavailable whenever they are idle.

**Fix.** None, because the cells look the same. The README's advice is corrected.

**Test.** `TestKnownIssueUnavailableSparseExportCountsAsZero` shows it.

**Cost.** The outage counts as zero export, with a warning.
