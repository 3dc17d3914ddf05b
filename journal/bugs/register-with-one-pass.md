# An outage at the repeated hour gave wrong hours

**Finder.** An independent model that tested the clients. It compared 4,000 random loggers around clock changes with their true hours.

**How it showed.** A register of 1 kW with local times, whose first pass of the repeated hour was absent, gave 2 kWh for the hour before it. A table that is keyed by the local time writes such files. After other outages, an hour mixed the rows of both passes, or got two hours' energy once the file was trimmed.

**Cause.** A time that occurred once counted as the first pass, and at the start of a trimmed file as the second, although nothing showed either.

**Fix.** A register's readings in a single pass are faults. They are not just dropped, because only a fault removes an hour that a stream has stored. Rows after the start of the second pass stay in it. The first rows of a trimmed file are skipped if their pass is unknown and matters.

**Test.** `TestRegisterWithOnePassOfTheRepeatedHourHasNoWrongHour`, `TestRowsAfterTheStartOfTheSecondPassBelongToIt`, `TestTrimmedRegisterWithoutTheSecondPassHasNoWrongHour` and `TestTrimmedFileOfEndsWithoutTheSecondPassHasNoWrongHour`.

**Cost.** A register without the second pass also lacks the hour before it, which was right.

A rotation next to the single pass [needed another fix](rotation-after-the-only-pass.md).
