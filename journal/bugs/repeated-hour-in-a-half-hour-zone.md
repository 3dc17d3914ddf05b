# A rotation lost the first occurrence in zones with half hours

**Finder.** An independent model that tested the clients.

**How it showed.** In Adelaide, a rotation between occurrences of 1 and 3 kWh gave 3 instead of 2. Berlin was right.

**Cause.** An occurrence counts hours that are aligned to the home's clock, but the file's first hour was not aligned, so the two were equal.

**Fix.** Both are aligned.

**Test.** `TestRotationKeepsTheFirstOccurrenceInAZoneWithHalfHours`. A first version passed without the fix, because the last rows still had the whole first occurrence. It now adds one row at a time.

**Cost.** None.
