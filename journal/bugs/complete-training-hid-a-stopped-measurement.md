# Complete training hid a stopped measurement

**Found by** an independent tester of the operator's tools.

**How it showed.** After training was complete, which is the manual's order, `operator pause` stopped a measurement with 360 of 720 homes. `status` said "measured", and advised no command.
In the same run, `operator measure` printed the check-ins and uploads of the open training round as its own.

**Cause.** [One condition](resume-ended-a-stopped-measurement.md) stood both for a measurement that has stopped early and for one that the next training round would end. The progress line did not ask for the round's kind.

**Fix.** The status and `operator resume` use the first meaning. A publication still pauses training by the second, so logs replay as before. The progress line says that it waits for the training round.

**Cost.** An operator who accepts the end under complete training is asked again after `--train-further`.

**Tests.** `TestStoppedMeasurementIsInterruptedAfterCompleteTraining` and `TestMeasurementProgressOmitsTheUploadsOfATrainingRound`.
