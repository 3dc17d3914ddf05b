# `reading_count` included a logger's gap

**Finder.** A lead from the work on [the fix that made such gaps missing](many-early-readings-became-zeros.md).

**Cause.** Interpolation filled the gap with intervals, which were counted although their hours were missing. Only a meter's first register knew the gap, so the others reported it as idle time.

**Fix.** Every register gets the gap, and the intervals that start in it are not counted.

**Test.** `TestReadingCountExcludesTheGapOfAnInterpolatedRegister` counted too many readings without the fix.

**Cost.** None; the hourly values are the same.
