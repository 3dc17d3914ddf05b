# `evaluate` misstated what it measured

**Finder.** Independent models that tested the readers, the dashboard and the clients. With 250 meters it printed the error of private models that no
round had trained. It counted homes without a usable hour as tested, did not name its folds, and with 8 rounds used a noise multiplier of 7.82 where
`plan` gives 15.64. An epsilon of 1,000 was refused with a NaN.

**Cause.** Nothing read the rounds' releases. The counts were the lengths of the folds. The noise was calibrated for the smaller of the round count
and `max_participations`, while a policy pays for all participations.

**Fix.** A training at `--epsilon` that releases nothing is an error. An untrained point of the sweep is only named, because the default sweep would
otherwise refuse a valid pilot of 600 meters. Refused rounds and the folds are stated, and only usable homes are counted. The noise follows
`max_participations`, which raises the errors of runs with fewer rounds than participations; the default of 240 rounds is unchanged.

**Test.** `TestNoiseIsThatOfThePlan`, `TestReportCountsUsableHomesAndNamesFolds` and `TestUntrainedModelsAreNotReported`.
