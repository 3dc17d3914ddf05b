# A torn date changed an hour of another day

**Finder.** An independent model that tested the clients and connectors.

**How it showed.** A truncation cut `31.12.2026 20:00` to `1.12.2026 20:00`, and the file continued into January. The real meter removed that hour of 1 December, or overwrote it under `--interval-minutes`.
In a test of the worker, the rest of a time of day in the first column did the same within its day.

**Cause.** [A line counted as torn](torn-first-line-after-a-truncation.md) only if no other started with as many digits.

**Fix.** Such a first row also needs another row near its time: within nine days, since a lost digit moves a date by at least ten, or within 65 minutes after a time of day.

**Test.** `TestTornDayChangesNoHourOfAnotherDay` and `TestTornTimeOfDayChangesNoOtherHour`.

**Cost.** In a file without a header, a whole first row of these forms is skipped if an outage of that length follows it.
