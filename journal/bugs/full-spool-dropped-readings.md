# At 64 MiB, `AddReadings` dropped readings and returned nil

**Found by** an independent tester of the clients.

**How it showed.** 300 days and 500 repeats of the last 28, added before `Run`, left 28 days.

**Cause.** The writer dropped the older half of a full spool.

**Fix.** Repeats take no room in the table, which the writer maintains without the worker. If it would still exceed the limit, `AddReadings` returns an error. A full stream refuses new rows, and `meter status` reports that.

**Test.** `TestFutureReadingsDisplaceNoneAndAFullSpoolRefusesMore` and `TestRowsThatTheirSettingsCannotReadWaitForTheCorrection`.

**Cost.** A stream whose rows no settings can read keeps its oldest rows instead of its newest.
