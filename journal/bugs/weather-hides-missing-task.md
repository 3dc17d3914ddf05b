# Queued weather hid the missing task

**Finder.** An independent model that tested the operator's tools. After `operator weather` on a cluster without a task, `status` waited for the
changes to be published, and no longer asked for a task.

**Cause.** Weather counted as a pending publication, although it cannot be published without a task.

**Fix.** It counts only if there is a task. That costs nothing.

**Test.** `TestWeatherWithoutATaskWaitsForTheTask`.
