# `--discard-models` used the allowance that complete training had left

**Finder.** An independent tester of the operator's fixes. After complete training under an unlimited `resume`, a task with another recipe and `--discard-models` opened a round at once, although the manual says that another recipe pauses.

**Cause.** `pauseAfterCompleteTraining` returned early for a task without source models.

**Fix.** Such a task pauses complete training too.

**Test.** `TestDiscardedModelsPauseCompleteTraining`.
