# The upgrade's pause and resume ended a measurement for the year

**Finder.** An independent tester of the operator's tools, who followed the upgrade steps during a measurement. The pause stopped it after 454 of 904 homes. `status` said "measured" and advised `resume --rounds 1`.
After that round, `operator measure` was refused for 330 days. The steps of a restore and of a recovery from a breach have the same pause.

**Cause.** A pause stops a measurement, and a resume does not continue it. The first training round then changes the groups, and no output told a stopped measurement from a complete one.

**Fix.** The status marks a measurement that has results and can still continue. It then advises `operator measure`, and `operator resume` needs `--end-measurement`.
Continuing it with `resume` was rejected, because a pause is also the way out of a measurement that cannot get its meters.

**Cost.** `operator resume` first reads the status. A rebuilt cluster does not know that a restored measurement had run out of homes, so it asks once more.

**Tests.** `TestOnlyAMeasurementThatTrainingWouldEndIsInterrupted` and `TestResumeEndsAStoppedMeasurementOnlyOnRequest`.
