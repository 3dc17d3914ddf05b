# The spooler completed a torn last line

**Found by** an independent tester of the clients.

**How it showed.** A source that was killed inside a value left an hour of 0.002 kWh instead of 2.871.

**Cause.** The spooler added a line feed at the end of its input, which hid the truncation from the reader.

**Fix.** A last row without a line feed is skipped with a warning.

**Test.** `TestStreamsContinueTheFile`, whose case of a restart had relied on the added line feed.

**Cost.** A complete last row without a line feed is skipped too.
