# `evaluate` shifts weather with another offset than the readings

**Finder.** An independent model that tested the fix for weather in UTC.

**How it showed.** The readings had Berlin's offsets across the end of summer time, and the weather had `+01:00` throughout. The shared model's error was 0.14673 without
`--time-zone` and 0.14530 with it, and nothing warned of the difference.

**Cause.** Without a zone, the weather loader treats every offset except UTC as the homes' local time.

**Fix.** The loader keeps each day's offsets, and `evaluate` requires `--time-zone` if they differ from the readings' on the pilot's days.
Requiring the flag for all readings with several offsets would refuse correct files, and miss a pilot that lies entirely in summer.
Converting to the readings' offset would guess which of the two files is in local time.

**Test.** `TestWeatherWithOtherOffsetsNeedsATimeZone`.
