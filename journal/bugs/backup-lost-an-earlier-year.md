# A backup could replace one with an earlier year's measurement

**Found by** an independent model that tested the operator's tools, by reading the code.

**How it showed.** A cluster that had the latest measurement, and lacked an earlier one, could overwrite the only backup of that one.

**Cause.** The check compared only the latest results.

**Fix.** It compares all results, except those that later years have displaced from the cluster's bounded list.

**Test.** `TestBackupMustHaveEveryMeasuredYearThatFits`.

**Cost.** None.
