# A retired receipt key was valid for the tasks of a recovered authority

**Finder.** An independent model that tested the operator's fixes, as a lead. A copy with task 1 recovered a trust file that retires its key after task 3, and then signed task 2.
A receipt with the retired key's signature verified under that task.

**Cause.** The next sequence number ignored the keyring's `LastTaskSequence`.

**Fix.** `StartTask` numbers a task above every retirement. If the copy has rotated its key before the recovery, `authority recover` signs its policy again as such a task.

**Test.** `TestRecoveredRetiredKeyCoversNoNewTask`.

**Cost.** None. A trust file does not show the tasks since the last rotation, so the manual's repetition is still needed for those.
