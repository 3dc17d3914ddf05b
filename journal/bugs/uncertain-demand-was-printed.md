# Demand that short histories had moved by over 5% was printed

**Finder.** The developer of the projections. With 90 days of readings, a solar group's day differed by 5% from that of complete histories, and a battery group's by 12 to 14%, in the root mean square.
A tester of the operator's tools found errors of 102% with `--day-count 60` and histories of 16 days, and of 26% if every home lacks its own half of the year.

**Cause.** All homes share the errors of the weather forecast, so 90 days do not determine those responses. `noise_sd_kwh` included that, but `forecast` printed every day of a measured season.

**Fix.** `forecast` [refuses a day](../profiles-of-short-histories.md#days-that-are-refused) on which the missing readings can move a group by over 5%. `--allow-uncertain` overrides that.
Days outside a shorter period count as missing. Outages that homes cannot impute count with their fraction of all days, because the gaps do not show whether they are at different times.
The bound is an estimate, so up to about 1% of all groups' days that pass still exceed it, by a factor of up to two.

**Cost.** A fleet of all synthetic kinds gets no day without the flag if its homes have 90 days, 18% of the days if a quarter has 60, and 96% if a tenth has 120. A complete year loses none. A group is also refused if such outages are 5% of its days, even if they coincide and do no harm. Its first version [took privacy noise for missing readings](privacy-noise-refused-right-demand.md). No format changed.

**Test.** `TestDaysThatShortHistoriesMoveByOverFivePercentAreRefused`, `TestDaysThatAShortPeriodMovesByOverFivePercentAreRefused`, `TestDaysThatLongSeparateOutagesBiasAreRefused` and `TestUnreliableProfilesGiveNoDemand`.
