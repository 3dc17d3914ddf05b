# A whole first row counted as torn

**Finder.** An independent model that tested [the fix for torn lines](torn-first-line-after-a-truncation.md).

**How it showed.** A logger wrote days without a leading zero, and its file was truncated before the last row of the 9th, as by a rotation at midnight. The real meter lacked that hour.

**Cause.** Only the first line started with one digit, so it passed for the rest of a line with two.

**Fix.** A line that starts with 9 is whole if the next one starts with 10. The rest of 19 or 29 never precedes that number.

**Test.** `TestLastRowOfTheNinthIsNotTorn`.

**Cost.** None.
