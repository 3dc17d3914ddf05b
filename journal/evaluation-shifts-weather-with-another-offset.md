# `evaluate` shifts weather with another offset than the readings

**Finder.** An independent model that tested the fix for weather in UTC.

**How it showed.** The readings had Berlin's offsets across the end of summer time, and the weather had `+01:00` throughout. The shared model's error was 0.14673 without
`--time-zone` and 0.14530 with it, and nothing warned of the difference.

**Cause.** Without a zone, the weather loader treats every offset except UTC as the homes' local time.

**Fix.** None was tried, and the bug stays open. The loader would have to keep the offset of each row for a comparison with the readings.
Requiring `--time-zone` for all readings with several offsets would refuse correct files, and miss a pilot that lies entirely in summer.

**Test.** `TestKnownIssueWeatherWithAnotherOffsetIsShifted` loads the same weather with two offsets. The results agree only with a zone.

**Cost.** Such a pilot needs `--time-zone` for a correct result.
