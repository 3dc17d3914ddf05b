# A restore continued at an earlier step than its backup had

**Found by** an independent model that tested the operator's tools, by reading the code.

**How it showed.** After rounds that released no slot, a restored complete task was no longer complete. An independent tester of the clients also saw `predict` print `training` where the meter wrote `trained`.

**Cause.** A backup had no step. It was derived from the optimizer's counters, which skip such rounds.

**Fix.** Version 4 of the backup stores the difference. Older backups continue as before.

**Test.** `TestAnotherRecipePausesCompleteTrainingAndARestoreCompletesItAgain` restores a schedule whose last round released nothing, and `TestPredictCountsTheStepsThatReleasedNoSlot` forecasts from one.

**Cost.** Five bytes, and a format version.
