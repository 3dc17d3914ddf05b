# A register that is logged every 30 s or faster was refused when the clocks go back

**Finder.** An independent tester of the file readers. 7ec67bb had read such files.

**Cause.** The second 02:59:30 is rounded to 03:00. It then looked like the end of the first pass, written on that pass's clock, and became a duplicate.

**Fix.** A sample that was rounded up to the hour is not such an end.

**Test.** `TestFastRegisterSurvivesTheRepeatedHour`.
