# A late row of the repeated hour replaced that of the other pass

**Finder.** An independent model that tested the clients and connectors.

**How it showed.** A logger with local times sent the first 02:15 of the autumn change hours late. The real meter stored 2.75 kWh for that hour instead of 1.88. With hourly ends, the two rows of 02:00 were swapped, which changed 01:00 too.

**Cause.** The second occurrence of a time always counted as the second pass, even if the first one was known to be in that pass.

**Fix.** Such a row takes the first pass, unless it repeats the value or is a fault. Nothing shows the order of two hourly ends, so their hours are missing if a later row lies between them.

**Test.** `TestLateRowOfTheRepeatedHourGivesNoWrongHour`.

**Cost.** With hourly ends, a late row of the second pass was right by chance, and now costs two hours. A late row with the value of the other pass looks like a resend, so its pass stays incomplete, and the hour has the other one alone.
