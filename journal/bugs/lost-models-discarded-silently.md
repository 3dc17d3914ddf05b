# The remedy for a lost coordinator published untrained models

An independent model that tested the operator's tools bootstrapped all of the coordinator's replicas again and ran the commands that `status` printed.
They exited 0 and published untrained models, although `status` had said that the models carry over. `--restore ""` did the same.

The remedy reused the upgrade's text, and a state without models took any task for a first one. After a recorded loss, such a state now accepts and publishes only
a task with `--restore` or `--discard-models`. A cluster that was rebuilt entirely records no loss, so `operator task` applies the same rule if `published-tasks`
is not empty. Without that directory, a rebuild still looks like a first deployment. An empty `--restore` is refused.

Tests: `TestLostModelsAreDiscardedOnlyOnRequest` and `TestRebuiltClusterNeedsANewTask`. The cost is one flag in rebuild scripts.
