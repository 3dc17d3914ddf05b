# A long interval was read as one hour

**Finder.** An independent model that tested the clients. Daily export beside hourly import gave a forecast of -23 kWh for one hour, and a row of 49 hours raised the day's forecast by 9%. Neither gave a warning.

**Cause.** A stated length above an hour was ignored, and was measured without the dates. A channel whose steps proved no valid interval took the meter's.

**Fix.** The hours from such a row to the next are missing, with a warning. A row is long if it says so, or if it belongs to a run of equal long steps. A stated total no longer replaces the interval with the same start.

**Test.** `TestStatedLongIntervalIsMissing`, `TestChannelWithLongStepsIsMissing` and `TestStatedDailyTotalDoesNotReplaceAnInterval` found the whole energy in one hour without the fix.

**Cost.** This fix voided the hours of [timers](timer-rows-voided-the-file.md) and of [sparse channels](long-row-voided-idle-time.md), and was narrowed. Rows with an end column take two more timestamp parses.
