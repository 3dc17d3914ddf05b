# A measurement without weather only warned

**Finder.** An independent tester of the demand's fixes. Heat pumps spent the year's upload on a forecast of 68 to 170% of their load.

**Cause.** `operator measure` printed its warning after the start.

**Fix.** It refuses before the start, unless `--allow-no-weather` is given.

**Test.** `TestMeasureWithoutWeatherNeedsItsFlagOnce`.
