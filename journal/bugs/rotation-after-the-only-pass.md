# An outage at a clock change still gave a wrong hour

**Finder.** An independent model that checked whether a rotation after [a single pass](register-with-one-pass.md) is a limit.

**How it showed.** The hour before the change had 2 or 3 kWh instead of 1 in three cases: a register whose file was rotated next to its single pass; ends of intervals with local times and a single pass, even without a rotation; and ends with offsets, no `--time-zone`, and an outage that stopped at the change.

**Cause.** Each load judged its own rows, although the meter keeps the last rows of the one before. The rule for single passes covered only registers. A row after an outage started under its own offset.

**Fix.** A load removes the hour before a repeated one if the last rows end in or just before the first pass, and the file continues without the second. The end of an interval at the start of a single pass is a fault.
A row on the hour that follows an outage with a change of the offset is skipped, and the last rows keep both sides of that outage.

**Options.** Withholding the hour until the second pass arrives would lose it at every hourly rotation.

**Test.** `TestRotationAroundTheOnlyPassLeavesNoWrongHour` and `TestEndAfterAnOutageAtAClockChangeGivesNoWrongHourWithoutAZone`. `TestTrimmedFileOfEndsWithoutTheSecondPassHasNoWrongHour` now expects that hour to be missing, since its file equals one of the wrong cases.

**Cost.** One right hour is missing if the outage took the second pass instead, or if that was rotated away unread.

A meter's very first row needed [another fix](first-row-at-a-clock-change.md).
