# A partial day of weather counted as a whole one

**Finder.** Independent models that tested the readers and the clients. A UTC file that ends at 23:00 gave tomorrow one night hour in Berlin, which
was published as a sunless day: a solar home's noon forecast went from -2.2 to +0.2 kWh. Empty night cells doubled the sunshine, Wh/m² per 15 minutes
gave a quarter of it, a daily mean shone at 00:30, a mistyped year displaced every real day, and one -999 refused the file.

**Cause.** The reader averaged whichever hours had a row. It knew neither the step of the rows nor whether they covered the day.

**Fix.** The reader collects the samples, takes the local median of their gaps as the step, and spreads each irradiance over its interval. Short gaps
follow the course of the surrounding days, which also tells night from missing daylight without a latitude. Other days have no weather, and a warning
names them. Two options were rejected. Centering a daily irradiance on noon needs a guess of the day's length. Interpolating the temperature across a
night that no day of the file has is about 1 °C too warm for a swing of 10 °C. Both kinds of file are refused. The cost is 16 bytes of memory per
value. Of the London, Swiss and Vancouver weather, one day changed: Swiss 2018-11-22 has three rows, and now has no weather.

**Test.** `TestDayIsRightOrAbsent`, `TestDailyTemperaturesAreWholeDays`, `TestFileWithoutUsableDaysIsRefused`, `TestIncompleteDaysAreNamed` and
`TestDistantDayMayNotDisplacePastDays`.
