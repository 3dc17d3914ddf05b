# A long row voided the idle time after it

**Finder.** An independent model that tested the fixes of the readings reader. One export row of two hours voided 1,341 hours, and nightly rows of 0 voided 1,710.

**Cause.** A sample stored only that it was long, so its gap reached the next row.

**Fix.** It stores its length in hours, and a value of 0 voids nothing.

**Test.** `TestLongRowOfASparseChannelVoidsOnlyItsOwnEnergy` found later hours missing without the fix.

**Cost.** The length is rounded up to hours. Above 184 hours, the gap still reaches the next row.
