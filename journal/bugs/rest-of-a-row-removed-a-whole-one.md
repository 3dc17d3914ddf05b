# The rest of a torn row removed the hour of a whole one

**Finder.** An independent model that reviewed [the fix of split values](split-value-stayed-in-the-history.md).

**How it showed.** A buffered logger's file ended inside a value at a multiple of 4,096 bytes, and was then truncated. The real meter skipped the torn row, and also removed the stored hour of the whole row before it.
If the truncation came before the meter had read the last rows, it removed the last hour that it had read, however long ago that was. Before that fix, it kept both hours.

**Cause.** A file that started with the rest of a value made a fault of the previous load's last row, even if that row had a line break.

**Fix.** The last rows record whether the load has counted a line without a line break. Only then can the rest belong to one of them.

**Test.** `TestRestOfAnUnreadRowRemovesNoStoredHour` fails without the fix. `TestValueThatATruncationSplitsIsRemovedWithoutARestart` shows that a truncated value is still removed.

**Cost.** None. The flag is not stored, so that the format of `history-tail` stays. A truncation while the meter is stopped [needs other evidence](truncation-during-a-restart-removed-an-hour.md).
