# The remedy for a halted measurement also ran a training round

**Finder.** The author of the operator's fixes, by reading. An independent tester reproduced it: after three rounds without meters and the printed `resume --rounds 1`, all 420 homes were charged for a training step.

**Cause.** Only a positive allowance cleared a halt, and an allowance of 0 was a pause, which stops the measurement.

**Fix.** `resume --rounds 0` clears the halt for a running measurement, sets the allowance to 0, and is the printed remedy. It is refused without a measurement.
Letting `operator measure` clear the halt was rejected, because a script that repeats that command would defeat the halt.

**Cost.** The coordinator has one more log command and route.

**Test.** `TestHaltedMeasurementResumesWithoutATrainingRound`.
