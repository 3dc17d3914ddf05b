# The meter keeps its hourly history

**Problem.** The readings file was the only history. When it was rotated in a pilot with 700 meters, tomorrow's error rose by 21%, and every meter reported healthy.

**Decision.** The worker merges each load into a file of hourly values. An hour takes 9 bytes, so 400 days take 86 KB, and the file is written only when an hour changes.
`TestRotationAndRestartDoNotChangeTheForecast` gets the same forecast from rotated files as from a growing one. The alternatives below were argued, not built.

| Question | Rejected | Chosen |
|---|---|---|
| What is stored | Rows, which corrected options could read again. They need a store for each format, and have no useful bound | Hours of the home's clock |
| Which hours the file overrides | Its whole span: one old correction would erase months. Only its values: an hour that a later row proves wrong would stay | The hours in which it has rows, from the first value of every channel on, and gaps of up to a day in hours that the same file supplied |
| An hour that a rotation splits | Leaving it out: a register that is rotated at midnight would never have the hour from 23:00 | The worker stores the last 65 minutes of rows, and the reader prepends them. In memory alone, a restart lost the hour. Inside the history's file, every row would rewrite 86 KB |
| Changed options | Erasing loses a year to a typo. Comparing the overlap accepts a wrong zone in winter, or a missing export column at night | A series for each set of options, at most four, and explicit adoption |
| The bound | By age: one row under a clock that is years ahead would erase everything | By count |
| Erasure | A lock or a request: the worker is stopped 98% of the time, possibly inside a write | A record that the worker checks before each use and after its writes |

**What failed.** At first only gaps of up to a day voided stored hours. A register that read 0 for three days before its first real value then left 71 wrong hours in the history.
Voiding every hour that has rows fails too: at the start of a file that holds only the last days, a register can lack the earlier reading that made its hours right.

**Channels.** When each file decided which channels an hour needs, an export that failed for a daily file gave 24 wrong hours. Each series now lists the channels that have had energy.
An expiry would end a long outage with wrong hours, so `--ignore-channel` removes one instead.

**Channel state.** Names alone left three wrong answers: an idle register was read as interval energy, a sparse register's fault ended at a rotation, and values were counted per file.
Each channel's record now holds the state from which the next load continues. A flag for the fault was rejected, because the meter loads a file repeatedly and the recovery would clear it
while the file still starts within the fault. So faults are time spans, and a value counts only if it is later than the last counted one. A file that yields no hours updates the records too:
it may hold the only fault marker. `TestEveryHourOfRotatedFilesEqualsThatOfTheWholeFileOrIsMissing` cuts 400 generated files at random. It has two exceptions. No load can anticipate a channel's
first value, and a file's outer row gives a right hour that the whole file omits beside an outage.

**Limits.** Rows that were rotated away unread are missing. So is a split hour of sparse registers, whose unread change would count in a later hour.
Rows that are deleted for more than a day look like a file that was restored from an old copy, so their hours stay until they are marked with `NaN` or erased. If the meter is killed in the window in which it overlaps an erasure, it removes what it has written at its next start.
