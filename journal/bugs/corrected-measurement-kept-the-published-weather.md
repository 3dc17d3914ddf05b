# A corrected measurement kept the published weather

**Found by** an independent tester of [the route's change](restore-ignored-queued-weather.md).

**How it showed.** A measurement of 30 days waited behind a training round. The operator published the whole year, and ran `operator measure --day-count 365`, which was accepted.
360 real meters then spent their yearly upload on the 40 days that had been published before, and `forecast` refused every other season.

**Cause.** The command checks the period against the queued weather, and the coordinator stored the published one in the record. They differ only if a measurement is active, because a new one waits for queued changes.

**Fix.** The record gets the queued weather, which is published before its first round. Refusing the correction until then was rejected: the measurement's round opens right after that publication, and fixes the parameters.

**Cost.** None.

**Test.** `TestCorrectedMeasurementGetsTheQueuedWeather`.
