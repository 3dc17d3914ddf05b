# The dashboard's load profiles misled

**Finder.** A model that tested the dashboard. The card dated earlier plots by a measurement that had released nothing, said "not measured yet" during a round, and did not say that the groups had been retrained. The plots had no noise and two scales, and their remedy, `operator measure`, spent the homes' yearly upload.

**Cause.** The status described only the last record, and only `operator measure` sent plots.

**Fix.** The status names the latest results and whether the models have changed since. Plots have error bars and one scale, and `groups` sends missing ones. Each status hashes the models once.

**Test.** `TestMeasurementIsDescribedByItsOwnResults`, `TestPlotsShowTheirNoiseOnOneScale`.
