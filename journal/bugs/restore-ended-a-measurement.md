# A restore ended a measurement for the year

**Found by** an independent reviewer of [the refusal in `operator resume`](resume-ended-a-stopped-measurement.md).

**How it showed.** A backup had 450 of 900 homes measured. It was restored into a rebuilt cluster that had not been paused again. A training round opened at once, and `operator measure` was then refused for 330 days.

**Cause.** Only `operator resume` checked for such a measurement, and a new cluster needs no resume.

**Fix.** A publication pauses training if it leaves a measurement interrupted that was not before. `status` then names both choices. The policy's signing time stands for the clock, so all replicas decide alike.

**Cost.** A resume that precedes that publication must be repeated.

**Test.** `TestRestoreOfAnUnfinishedMeasurementPausesTraining`.
