# Two forms of a long row were read as one hour

**Finder.** An independent model that tested the fixes of the readings reader. A row of 24 hours whose end had no date, and one with `duration_minutes` 3600, put their energy into one hour without a warning.

**Cause.** Equal times of day gave the length 0, and every multiple of 300 counted as seconds.

**Fix.** Such an end is a day later, except in the repeated hour. A column that is named as minutes is read as minutes.

**Test.** `TestLongRowWithAClockEndOrMinutesIsMissing` failed without the fix.

**Cost.** A `duration_minutes` column that holds seconds no longer states the interval, so the steps decide in a dense channel. In a sparse one, such a row, or one whose end repeats its start, [voids idle hours](sparse-export-voids-idle-hours.md).
