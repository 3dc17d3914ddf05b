# The simulator's tasks had no signing time

**Finder.** An independent model that tested the fixes of lost data. Once a coordinator had recorded a loss, it refused every `simulate --cluster`, because "the authority's clock read 1970-01-01".

**Cause.** The simulator signs its policy without the authority's registry, which is what sets the time. [A task that was signed before a loss](forgotten-task-reused-versions.md) is refused.

**Fix.** The simulator sets the time when it signs. Its random draws depend on the policy's seed, which is unchanged.

**Test.** `TestSimulationFollowsAQueuedTask` checks the time of the published task.

**Cost.** None.
