# A very long row voids the wrong hours

**Finder.** An independent model that tested the fixes of the readings reader. A channel's only row, of 180 hours, voided 24, and the other hours counted as import alone. A sparse row of 190 hours voided 2,145.

**Cause.** `addLongIntervalGaps` limits a last row to a day or its preceding step. A sample stores its length in one byte, which holds at most 184 hours.

**Fix.** None was attempted; it was found when changes of the reader were limited to removing regressions. A full fix must store longer lengths and use them for the last row.

**Test.** `TestKnownIssueLongRowVoidsTheWrongHours` shows both.

**Cost.** Hours are wrong or missing. A warning names the row.
