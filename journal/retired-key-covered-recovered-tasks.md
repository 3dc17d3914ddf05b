# A retired receipt key was valid for the tasks of a recovered authority

**Finder.** An independent model that tested the operator's fixes, as a lead. A copy with task 1 recovered a trust file that retires its key after task 3, and then signed task 2.
A receipt with the retired key's signature verified under that task.

**Cause.** The next sequence number ignored the keyring's `LastTaskSequence`.

**Fix.** The authority writes no task for which a retired key is valid. The first fix skipped those numbers, and [could end a pilot](skipped-task-numbers-ended-a-pilot.md).

**Test.** `TestRecoveredRetiredKeyCoversNoNewTask`.

**Cost.** The operator repeats `authority task` once for each lost number. A trust file does not show the tasks since the last rotation, so the manual's repetition is still needed for those.
