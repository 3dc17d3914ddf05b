# A header of another width after a torn row was missed

**Finder.** An independent tester of the spool. After `2026-01-01T01:00:00Z,time,wh,voltage` on standard input, watt-hours were read under `timestamp,kwh`.

**Cause.** The stream assumed that a header behind a torn row has as many cells as the old one.

**Fix.** The next row shows the width. If it differs, the header is that many cells at the end of the previous line, provided that they find the row's timestamp. A line that may end with a header waits for the next one, so that it does not damage the earlier segment. This replaces the special case for a new first column. It costs a copy of each line and two counts of separators.

**Test.** `TestOtherHeaderInsideAStreamStartsASegment` and `TestRowsOnBothSidesOfATornRowAndAWiderHeaderAreRead`.
