# A restart forgot whether the last value was whole

**Found by** a tester who reviewed [the rules for split rows](irregular-rows-lost-an-hour-after-a-restart.md).

**How it showed.** After a restart, the rest of an unused column removed the right hour of its row, and a truncated value stayed if an outage followed it.

**Cause.** Only memory had whether a separator or line break had ended the last value. Three successive rules guessed it after a restart, the last two from the rows' times, and each erred for some logger.

**Fix.** Version 2 of `history-tail` stores that flag, and the guess is deleted. A tail of version 1 counts as whole, so it removes no hour, as in the release that wrote it.

**Cost.** The file has a new version, and one more byte.

**Test.** `TestRestOfAnUnusedColumnRemovesNoStoredHourAfterARestart` and `TestTruncatedValueIsRemovedAfterARestartAndAnOutage` fail without the fix. `TestReleasedTailCompletesItsHour` opens version 1.

**Still open.** A whole value lacks only its line break, and the next file starts with the rest of a row that the meter never read. Its hours are removed, because a truncated value before an outage looks the same.
Keeping them would keep every such truncated value. `TestKnownIssueRestOfARowIsMisattributed` shows it.
