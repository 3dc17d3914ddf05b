# A new header on the line of a torn row was skipped

An independent tester of the spool and the readers suspected it. A logger stopped inside a row, and restarted with `timestamp,kw` instead of `timestamp,kwh`. All 48 later hours were four times too high.

The spooler now finds a header that starts with the name of the first column or directly after a number, or that has as many cells as the last one. A parse of every suffix of a line was rejected, because a row's own cells can form a header, such as `start,kWh`.
Any other header is still missed. `TestOtherHeaderInsideAStreamStartsASegment` shows the fix.
