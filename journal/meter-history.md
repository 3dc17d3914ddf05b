# The meter keeps its hourly history

**Problem.** The readings file was the only history. When it was rotated in a pilot with 700 meters, tomorrow's error rose by 21%, and every meter reported healthy.

**Decision.** The worker merges each load into a file of hourly values. An hour takes 9 bytes, so 400 days take 86 KB, and the file is written only when an hour changes.
`TestRotationAndRestartDoNotChangeTheForecast` gets the same forecast from rotated files as from a growing one. The alternatives below were argued, not built.

| Question | Rejected | Chosen |
|---|---|---|
| What is stored | Rows, which corrected options could read again. They need a store for each format, and have no useful bound | Hours of the home's clock |
| Which hours the file overrides | Its whole span: one old correction would erase months. Only its values: an hour that a later row proves wrong would stay | Its values, and gaps of up to a day in hours that the same file supplied |
| Changed options | Erasing loses a year to a typo. Comparing the overlap accepts a wrong zone in winter, or a missing export column at night | A series for each set of options, at most four, and explicit adoption |
| The bound | By age: one row under a clock that is years ahead would erase everything | By count |
| Erasure | A lock or a request: the worker is stopped 98% of the time, possibly inside a write | A record that the worker checks before each use and after its writes |

**Limits.** An hour whose rows are split between two files is missing, and so are rows that were rotated away unread. Rows that are deleted for more than a day look like a rotation,
so their hours stay until `meter erase-history`. If the meter is killed in the window in which it overlaps an erasure, it removes what it has written at its next start.
