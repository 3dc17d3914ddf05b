# Resent rows passed for the second pass of the repeated hour

**Finder.** An independent model that tested the clients suspected it, and another confirmed it on the real meter.

**How it showed.** A logger with local times resent its last two hourly rows at 02:00, and 01:00 got 3 kWh instead of 1. Of 600 random loggers, 14 had a wrong hour and 12 a missing one.

**Cause.** The passes are told apart by the order of the rows, and a resend also goes back in time. Only a single repeated row was recognized.

**Fix.** A run that repeats the times and values of the rows directly before it is removed first. It stays if it may be a second pass with equal values, as of an idle home.

**Test.** `TestResentRowsAroundTheRepeatedHourChangeNoHour`. Of 1,200 random loggers, none has a wrong hour. Two lack an hour, because their resend was longer than the test's spool segments of a few rows.

**Cost.** One comparison for each row with a local time.
