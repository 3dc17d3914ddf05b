# A timer that preceded the main channel voided the file

**Finder.** An independent model that tested the fixes of the readings reader. If the main channel had no row in a timer's first step, 2,145 of 2,160 hours were missing instead of 32.

**Cause.** Only the first step of a run was compared with the other import channels.

**Fix.** The whole run is compared. The other channel needs as many values as the run has steps, because with a single one, two tariffs' daily totals would count as timers.

**Test.** `TestTimerThatPrecedesTheMainChannelKeepsLaterHours` found a missing hour without the fix. `TestDailyTotalsOfTwoTariffsAreMissing` checks the totals.

The finder also saw two builds forecast 43.5 and 37.3 kWh from one file on separate untrained clusters. Their hourly values are equal, and so are their daily forecasts on one cluster. Three clusters gave 42.4, 39.4 and 42.2 kWh, because each task's seed determines the initial weights.

**Cost.** An import channel's totals count as a timer, with a warning, even if shorter import intervals accompany only a later part of their run. That is part of `UnstatedTotalsOfASecondChannelCountAsOneInterval`.
