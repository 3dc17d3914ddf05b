# A resent or slightly late row of the repeated hour replaced that of the other pass

**Finder.** An independent model that reviewed [the fix for late rows](late-row-of-the-repeated-hour.md).

**How it showed.** A logger with local times sent the second 02:15 of the autumn change again, hours later. The real meter stored 1.16 kWh for that hour instead of 2.01. When the first 02:15 arrived during the second pass, it stored 2.88.

**Cause.** The third occurrence of a time counted as the first pass, and every row counted as the second pass while that pass lasted.

**Fix.** The reader remembers the value of each time in each pass. A third occurrence with one of these values is a copy, unless the time recurs, as in a corrected export. A row whose time the second pass already has takes the first pass.
During the second pass, that can swap the two rows, so it applies only where a swap changes no hour. For registers, a swap turned 42 right results into missing or wrong ones.

Of 5,220 files with one or two late or resent rows, at steps of 10 to 60 minutes, 1,703 had a wrong hour before the earlier fix, 1,273 after it, and 235 now. This fix made none of them worse.
Of 9,000 random files with one or two faults, half of them with jitter and two thirds with at most four different values, it improved 320 and made 8 worse. 911 still have a wrong hour, and 39 are refused.

**Test.** `TestResentRowOfTheRepeatedHourCountsOnce` and `TestRowThatIsLateWithinTheRepeatedHourReplacesNoOther`. `TestCorrectedExportOfTheRepeatedHourReplacesEachPass` guards the exception.

**Cost.** A correction during the second pass counts as a late row if the first pass lacks its time. A single correction to the other pass's value counts as a copy.

**Open.** `TestKnownIssueUnorderedRowsChangeTheRepeatedHour` has most of the rest: a register's reading or the end of the preceding hour that arrives during the second pass, a row that is resent twice within 60 rows, and late or resent rows with the other pass's value.
Jittered timestamps differ between the passes, so neither rule applies to them. In the random files, jitter also gave wrong hours beside a resend or an outage. That has no test.
