# A loss time in the future refuses new tasks (open)

**Finder.** An independent model that tested the system gave the lead. It was confirmed on the coordinator's state machine, not on separate processes.

**Cause.** The leader records a loss with its wall clock, and a [task that was signed before that time](forgotten-task-reused-versions.md) is refused. The stored time never
falls. If the clock was a day ahead, the coordinator refuses new tasks for a day. The refusal names both times.

**Why it is open.** Lowering the time needs a new command in the log. A leader also cannot tell whether the earlier clock was ahead or its own is behind. In the second case, a lower
time would admit a forgotten task and reuse its model versions. The present rule only delays training.

**Test.** `TestKnownIssueLossTimeInTheFutureRefusesNewTasks`.

**Later.** [Versions from the clock](../clock-numbering-on-servers.md) removed the known issue and its test.
