# Sparse export voids idle hours

**Finder.** An independent model that tested the fixes of the readings reader. Three exports at midnight, weeks apart, voided 2,027 of 2,160 hours. End times that repeat the start voided 1,596, and seconds in `duration_minutes` 1,981. All three are regressions of the detection of long rows.

**Cause.** All whole numbers of days are equal steps, so the midnights look like monthly totals. False lengths are recognized by overlaps within a channel, which a sparse one lacks.

**Fix.** None. A narrower rule for midnight would put real totals into one hour. The lengths need a new rule across channels, and each new rule here has caused a regression.

**Test.** `TestKnownIssueSparseExportVoidsIdleHours` shows all three.

**Cost.** The hours are missing, with a warning, and the forecast can fail.
