# A torn line or a message broke a file without a header

**Finder.** An independent model that reviewed [the stored header](rotation-without-a-header.md).

**How it showed.** A buffered logger leaves half a line at the start of a truncated file. The rest of `25.10.2026` deleted a stored hour of October 5. The rest of a channel's name or a meter's ID made the whole file unreadable. A line such as `connection lost; retrying` made the meter forget the header, also for all later files.

**Cause.** The first line counted as a whole row, and any line of words as a new header.

**Fix.** The first line is skipped if its first token, with any digits, starts no other line but occurs inside one. Words without a time column are no header if they follow a row, or have another separator.

**Options.** Skipping every first line loses an hour at each rotation.

**Test.** `TestTornFirstLineCostsOnlyItsOwnHour` and `TestMessageBetweenRowsIsNoHeader`.

**Cost.** A whole first row is skipped if it is the last one with a day, a month or an hour of one digit at the start of the line, unless [9 is followed by 10](whole-first-row-counted-as-torn.md).
