# The new homes of a small group counted as complete

**Finder.** A tester of the demand. A quarter of 800 heat pumps had 60 days of readings, beside 2,900 homes with a complete year, at epsilon 4. In two encrypted runs, `forecast` printed every day,
and the heat pumps' summer was up to 45% too high. With complete histories, the privacy noise moved it by up to 10%.

**Cause.** A group had its own gap only in a segment that differed from the fleet's by four standard deviations of the noise. With 2,100 uploads at the default noise, that is a gap of 43%.
The group thus took the fleet's gaps, so its estimate was not corrected and nothing was refused. Long outages were missed in the same way.
In a group that was alone, each gap under two deviations became zero, which left holes in a quarter's gap.

**Fix.** [`fitGaps`](../../internal/forecasting/profiles/gap_fit.go) tests ranges of segments, in which the noise averages out. It fits the initial gaps as steps that never rise.
Homes derive the next round's origin from the earlier rule, and stored records depend on that, so only the final solution uses the new one. No format changed.

The backups of the same two runs now give 5 of 26 days, within 5%, and refuse the others. The control is unchanged.
In [simulated fleets](../profiles-of-short-histories.md#the-error-of-printed-demand), a quarter at 60 days in such a group moved 3,346 printed days of 16,129 by over 5%, and by up to 76%, against complete histories with the same noise.
That is now 158 printed days, and up to 18%.

**Cost.** Noise gives about 1 complete group in 300 a small false gap. Of 1,232 simulated ones, one lost a tenth of its days, and none did before.
A gap below the threshold still counts as none: that is about a tenth of the homes with 2,100 uploads, and a sixth with 800. Every printed day was within 1.8 times its stated `noise_sd_kwh` of the profile.

**Test.** `TestNewHomesOfASmallGroupDoNotCountAsComplete` and `TestLongOutagesOfASmallGroupAreRefused` fail without the fix. `TestNoiseRarelyGivesCompleteHistoriesAGap` limits the cost.

A review simulated heat pumps with one round of the default noise, in which a sixth or a quarter had 60 days. Against complete histories with the same noise, printed days moved by up to 10% with 2,100 uploads, and by up to 43% with 800.
That was at most 0.22 times their `noise_sd_kwh`.
