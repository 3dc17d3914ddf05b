# A refused backup suggested a command that is refused too

**Found by** an independent model that tested the operator's tools.

**How it showed.** The refusal to overwrite a backup suggested `operator task --restore` with the published task file.

**Cause.** A restore needs a new task, and the message left out that step.

**Fix.** The message says to run `authority task` first. It costs nothing.

**Test.** `TestSaveBackupReplacesOnlyAnAncestor` checks the message, and failed before the fix.
