# The last step of a breach recovery was refused

**Finder.** An independent model that tested the fixes of the operator's tools. After a breach of two of three machines, `operator task --restore` in step 4
of the recovery guide exited 1. The error's remedy asked for `--restore` only if the backup was newer than the models, so following it kept the breached models.

**Cause.** Step 3 signs a task and then starts the emptied majority, which records a loss. The coordinator refuses [a task from before a loss](forgotten-task-reused-versions.md).
The remedy did not know the flags of the refused command.

**Fix.** Step 4 always signs a new task, and replaces `--restore` with `--discard-models` if there is no backup. The remedy repeats the flag of the refused or queued
change, and otherwise names a breach as a reason for `--restore`. Accepting step 3's task was rejected, because the coordinator cannot tell it from a forgotten one.

**Test.** `TestRecoveryFromBreachOfAMajority` and `TestRemedyForATaskSignedBeforeALossKeepsItsFlag`.

**Cost.** One more command at the authority, which needs the policy file.
