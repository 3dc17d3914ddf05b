# A task that is signed again continues at its step

**Problem.** Every new task restarted the learning-rate schedule and zeroed the optimizer's moments. An upgrade, a key rotation, a recovery and the end of a task's draws all
need a new task, and none renews the budgets. In a pilot with 700 meters, the restarted schedule could not finish on what was left.

**Options.** None was measured, because continuing gives the same optimizer state, byte for byte, as no new task.

| Option | Verdict |
|---|---|
| A flag of `operator task` | Rejected: whoever forgets it loses the progress |
| The authority signs the first step | Rejected: the offline authority does not know the step, and rounds may run between the signing and the publication |
| Continue if the recipe is equal, and restart a complete schedule | Rejected: the upgrade of a finished deployment would train at the peak rate on the last budgets, and stop midway |
| Continue if the recipe is equal, and restart a complete schedule only if the budget or the roster differs too | Built first, and replaced: the released manual's remedy for complete training is `plan`, `authority task` and `operator task`, which then opened no round. Neither did a second pilot with the same policy |
| Continue if the recipe is equal, and restart a complete schedule unless the same budget and roster are signed for an upgrade, a restore or a new receipt key | Chosen. Those tasks are needed without any wish to train |

The leader computes the publication and the log stores its result, so earlier log entries replay unchanged.

**Backups.** A backup has no step. A new format would not help those that exist, so the step is derived: the start of the phase plus the largest Adam step count of any slot.
That leaves out steps in which the most active slot was refused, which are then repeated. Earlier releases stopped the count at 2,000 steps per phase.

**Tests.** `TestTaskThatIsSignedAgainContinuesAtItsStep` and `TestScheduleStartsAgainOnlyForFurtherTraining`.
