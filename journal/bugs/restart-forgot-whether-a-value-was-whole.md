# A restart forgot whether the last value was whole

**Found by** a tester who reviewed [the rules for split rows](irregular-rows-lost-an-hour-after-a-restart.md).

**How it showed.** After a restart, the rest of an unused column removed the right hour of its row, and a truncated value stayed if an outage followed it.

**Cause.** Only memory had whether a separator or line break had ended the last value. Three successive rules guessed it after a restart, the last two from the rows' times, and each erred for some logger.

**Fix.** Version 2 of `history-tail` stores that flag, and the guess is deleted. A tail of version 1 counts as whole, so it removes no hour, as in the release that wrote it.

**Cost.** The file has a new version, and one more byte.

**Test.** `TestRestOfAnUnusedColumnRemovesNoStoredHourAfterARestart` and `TestTruncatedValueIsRemovedAfterARestartAndAnOutage` fail without the fix. `TestReleasedTailCompletesItsHour` opens version 1.

**Still open.** A whole value lacks only its line break, and the next file starts with the rest of a row that the meter never read. Its hours are removed, because a truncated value before an outage looks the same.
Keeping them would keep every such truncated value. `TestKnownIssueRestOfARowIsMisattributed` shows it.

## Check by an independent tester

Real meters read 240 random loggers, each with five truncations, and with restarts, outages and irregular rows. The first 120 are those of the earlier review. A second run gave the same numbers.

| Loggers | Build | Right hours | Wrong hours | Right only in the other build | Wrong only in this build |
|---|---|---|---|---|---|
| First 120 | 044293f1 | 14,190 | 63 | 338 | 26 |
| First 120 | With the fix | 14,522 | 40 | 6 | 3 |
| New 120 | 044293f1 | 12,673 | 47 | 374 | 21 |
| New 120 | With the fix | 13,037 | 36 | 10 | 10 |

No hour is right in one build and wrong in the other. The inputs show why the fixed build's hours are missing or wrong:

- Of the 16 hours that only 044293f1 has right, 14 are the open case above. The other two need an unterminated last line that has too few decimals or ends at byte 1,024.
- Of the 76 wrong hours, 66 are a register's hours on both sides of a split or unread row, which are interpolated.
- The other ten have a truncated value, and the next file does not show that it starts inside a value. That is the limit of `TestKnownIssueUndetectableTruncatedValueCounts`.

**Upgrade.** State directories of release 39375743, with a tail of version 1, kept all 48 hours and completed their split hour, both with intervals and with a register.

**A crash between the two writes.** The worker was killed at its rename of `history-tail`, after it had written `history`. If the readings file was still there at the restart, no hour was lost or wrong.
If it was also rotated before the restart, the outdated tail had three effects, which are not fixed:

- The hour that the rotation split was missing, as in 044293f1. This case was run by putting the earlier tail back.
- A truncated value that only `history` had stayed, as in 044293f1.
- If the outdated tail ended in an unterminated value, and the next file started inside a value, that row's hour was removed although the meter had since read the whole row. 044293f1 kept it. `TestKnownIssueOutdatedTailRemovesAWholeRow` shows it.

**Tests.** The changed tests fail if the flag is not stored or is ignored, and `TestReleasedTailCompletesItsHour` fails if version 1 is read with a flag. None of the tests of split rows and tails fails if version 1 counts as unterminated.
