# A value that a write buffer split stayed in the history

**Finder.** An independent model that tested the clients and connectors.

**How it showed.** A buffered logger's file ended with `14` of a value of 1400 Wh, and was truncated before the next write. The real meter kept 0.014 kWh for that hour.

**Cause.** A last line without a line break counts after 5 s, because many exports end so. The check of its decimals needs values of one width. Only the line's completion in the same file corrected the hour.

**Fix.** That line does not count while the file's size is a multiple of 512 bytes, which holds for a buffered logger from an empty file on, and after the loss of unsynced pages.
A logger that has restarted inside a file has other sizes. So a file that starts with the rest of a value also makes a fault of the previous load's last row, [unless that was whole](rest-of-a-row-removed-a-whole-one.md).

Skipping every such line would cost a daily export without a final line break its last hour on every day.

**Test.** `TestLastLineAtTheEndOfABufferIsNotUsed` and `TestValueThatATruncationSplitsLeavesNoWrongHour`.

**Cost.** One in 512 exports without a final line break loses its last row, with a warning. A tear behind the last value costs an hour.

**Limit.** If the size is no such multiple and the rest of the line is never seen, the row looks like the end of an export, and counts. So does that of a sparse register, whose last rows are not stored.
