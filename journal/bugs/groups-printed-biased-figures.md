# `groups` printed the figures that `forecast` refused

**Finder.** An independent reviewer of the limits, after the row of long outages had been removed. If each of 12 heated homes lacks its own 160 days, the estimate has 18.65 kWh a day instead of 20.75, and 21.75 instead of 20.32 in a period that starts in July. With 140 days it is within 1.4%.

**Cause.** [The refusal](uncertain-demand-was-printed.md) was only in `forecast`.

**Fix.** `groups` applies the same bound to the outages that homes could not impute, and has the same `--allow-uncertain`. The dashboard's caption and the output of `operator measure` name the groups. The dashboard still draws their lines.

**Cost.** The bound is cautious for a year's mean: a fifth of the homes without 180 days are 10% of all days, and move it by under 2%. The cold and warm shapes were not measured.

**Test.** `TestGroupsRefusesTheFiguresOfLongOutages` fails without the fix.
