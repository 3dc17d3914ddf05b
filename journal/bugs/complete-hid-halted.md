# `complete` hid `halted`

**Found by** an independent model that tested the operator's tools.

**Symptom.** After the last step, two of three coordinator disks were lost. `status` and the metric still said `complete`, so `TrainingHalted` could not fire.

**Cause.** `classifyState` tested the steps before the halt reason.

**Fix.** It tests the halt reason first.

**Tests.** The case `complete and halted` of `TestStateSaysWhetherTrainingNeedsAttention`.

**Cost.** None.
