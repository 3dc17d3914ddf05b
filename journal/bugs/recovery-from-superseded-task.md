# A recovery from a superseded task undid later changes

**Finder.** The manual stated it as a limit of `authority recover`, and the model that reviewed the open bugs counted it as one. Given a task file from before
`authority lease --remove-address`, the command allowed the removed address again. It also went back to the file's policy if the budget had been raised since.

**Cause.** The directory kept only its latest task. Lower sequence numbers do not prove that a task is superseded, because an older copy's can overtake
those of the published task. The command therefore always took the file's addresses.

**Fix.** `tasks.state` keeps a digest of every task that the directory has signed or recovered, and the sequence numbers of the newest recovered one. A task
with such a digest or with lower numbers changes no address. The upgrade treats the last task of an earlier release as a recovered one.

**Cost.** Format version 4 of `tasks.state`, and 32 bytes for each signed task.

**Tests.** `TestRecoverFromSupersededTaskChangesNothing` and `TestReleasedTaskIsSupersededAfterTheUpgrade`.
