# An interrupted resend passed for a pass of the repeated hour

**Finder.** An independent model that tested [the fix for resent rows](resent-rows-in-the-repeated-hour.md).

**How it showed.** A logger with local times resent a register's rows from the second 02:00 on, stopped after three, and resent them again. The real meter stored 2 kWh for 01:00 instead of 1.
A resend also spoiled an hour if one of its rows had been sent twice before.

**Cause.** A run counted as a resend only if it repeated all rows up to the last one, with their copies, and if it started or ended in the repeated hour.

**Fix.** A run may also end where the next resend starts, may omit copies, and may lie anywhere within a day of the change. A copy no longer counts as the start of a second pass, so an idle home keeps that hour.

**Test.** `TestSeveralResendsAroundTheRepeatedHourChangeNoHour`. Of 13,000 random loggers, 69 had a wrong or missing hour before, and none has one now.

**Cost.** Two lookups of the offset for each row that goes back in time.
