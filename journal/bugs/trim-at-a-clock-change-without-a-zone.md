# A trim at a clock change overwrote a stored hour

**Finder.** An independent model that tested the clients.

**How it showed.** A sliding file had hourly rows with `--timestamps end`, offsets and no `--time-zone`. When it started with the row that ends at the change, 01:00 went from 1.0 to 4.5 kWh, and 02:00 from 3.75 to 3.0. In spring, the skipped hour got a value.

**Cause.** That row starts under the earlier offset, which only the row before it shows.

**Fix.** The stored last rows also keep the row before the last change of the offset, for as long as the file is adjacent to it.

**Options.** Skipping the first row of every such file would have ignored its corrections.

**Test.** `TestTrimmedFileOfEndsKeepsItsHoursWithoutAZone`.

**Cost.** One stored row.
