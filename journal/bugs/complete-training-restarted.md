# Complete training started again by itself

**Found by** an independent model that tested the operator's tools.

**How it showed.** The remedy that `status` prints for a yearly measurement, a new task, trained the final models again and charged all 420 homes. The same policy, published during the last step's round, ran the steps 1, 2, 1, 2. A restore of a complete backup started at step 1 if another policy had run in between.

**Cause.** The coordinator took any task after a complete schedule as a request to train further, except for a list of maintenance cases, and the allowance outlived the schedule.

**Fix.** The same recipe always continues at its step, and only `operator task --train-further` starts a complete schedule again. Another recipe, or a backup with steps left, pauses complete training. [The decision](../task-changes.md) has the options.

**Test.** `TestCompleteTrainingStaysCompleteUntilTheOperatorAsksForMore`, `TestTaskThatIsQueuedDuringTheLastStepLeavesTrainingComplete`, `TestAnotherRecipePausesCompleteTrainingAndARestoreCompletesItAgain` and `TestRestoreOfAnEarlierStepPausesCompleteTraining`.

**Cost.** A script that trains further must pass the flag. The byte for `--discard-models` in a queued task now holds three flags.
