# A stated time zone was ignored unless it was UTC or an offset

**Finder.** An independent tester of the file readers.

**How it showed.** A `timezone` cell `EST` in a New York summer, and a column `Time (AEST)` in a Sydney summer, were read an hour early. Weather with `date,hour (UTC)` was read as local time.

**Cause.** A zone that the reader could not apply counted as not stated. The weather reader did not look at the hour column's name.

**Fix.** Regions and abbreviations in a zone cell or a time column's name are resolved. A timestamp that is another instant there than in the home's zone is refused, and so is an unknown cell.
They are not applied, because exports also label local summer time with the standard time's name, and only the owner knows which is meant. The check depends on timestamps alone, so a meter with such a file joins no round.

**Cost.** A file with local times and a wrong or unknown label, which was read correctly, now needs `--ignore-column`. A year of minutes with a region in every row takes 0.85 s to inspect instead of 0.6; other files take as long as before.

**Tests.** `TestZoneCellIsAppliedOrRefused`, `TestZoneInATimeColumnsNameIsAppliedOrRefused`, `TestContradictedTimestampsKeepAMeterOutOfRounds`, `TestStatedColumnsAreApplied`.
