# Readings of under five minutes lost their length

**Found by** an independent tester of the clients.

**How it showed.** With omitted 2-minute intervals, a complete hour was missing, and hours with every second reading counted as half of their energy.

**Cause.** The readings went through the reader of CSV files, which ignores a stated length under five minutes and infers one.

**Fix.** Nothing about added readings is inferred. An hour counts if its intervals cover its 60 minutes, which also leaves out an hour that a clock change shortens.

**Test.** `TestHourWithEverySecondShortIntervalIsMissing` and `TestHoursThatAClockChangeShortensAreMissing`.

**Cost.** Error codes are recognized by the hour's sum, and no longer by a single reading.
