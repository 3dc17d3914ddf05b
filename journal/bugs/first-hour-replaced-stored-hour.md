# The first hour of a trimmed file replaced the right one

**Found by** an independent tester of the clients.

**How it showed.** A file that was cut between two rows of one timestamp turned 10.54 kWh into 0.54 kWh.

**Cause.** The absent row of a sparse channel counts as zero, and a loaded hour always won.

**Fix.** If a channel is optional, the hours up to that of the file's first line replace no stored hour, except the newest, which may be unfinished.

**Test.** `TestRowWithoutItsTrimmedSparseNeighborReplacesNoHour`.

**Cost.** In such a file, a correction of the first hour needs an earlier row before it.
