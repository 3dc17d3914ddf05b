# A task with a lower weight limit was accepted and never published

**Found by** an independent model that tested the operator's tools.

**How it showed.** `operator task` exited 0, and rounds and revocations waited behind the task. The leader committed a failing entry 1,300 times in 20 s, 100 MiB per replica.

**Cause.** Nothing compared the weights with the new `weight_limit`, so the publication held an optimizer that its own decoder refused.

**Fix.** The commit refuses the task. Starting a task also clamps the weights, so every publication is valid: that covers a weight that crosses the limit during the open round, and a task that an earlier release has queued. Clamped models replace no backup. The commit also refuses a task with fewer ranges than the cluster has shards, under which no round could open.

**Test.** `TestWeightLimitBelowAWeightIsRefused`, `TestTaskThatAnEarlierReleaseCouldNotPublishIsPublished` and `TestTaskForFewerShardsIsRefused`.

**Cost.** One pass over the weights per new task and per round.
