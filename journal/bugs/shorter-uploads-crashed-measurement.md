# A task with shorter uploads crashed every leader during a measurement

**Finder.** Independent testers of the demand and of the privacy guards. After `--halve-gradients` with a small model, the homes were charged, and each leader panicked at the decryption.

**Cause.** Only the start compared the measurement's values with the task's uploads.

**Fix.** One check runs at the start, at every publication and in an open round, so a cluster that an earlier release has left in that state abandons the round. The profiles of that round stay lost.

**Test.** `TestTaskWithShorterUploadsStopsTheMeasurement`, `TestMeasurementThatAnEarlierReleaseKeptUnderShorterUploadsEnds`, `TestReleasedRoundUnderShorterUploadsIsAbandoned`.
