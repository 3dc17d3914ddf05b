# Recovering a discarded task brought back its budget reset

**Found by** an independent model that ran random commands in an authority's directory and its older copy.

**How it showed.** The copy signed a task with `--reset-privacy-budget`, and `authority recover` replaced it with the published one. A later `authority recover` of the copy's file
started the next budget epoch, without a flag or a message. A raised budget returned in the same way.

**Cause.** The command takes the file's policy whenever the directory's task cannot follow it, even if the directory has superseded that file.

**Fix.** It refuses a superseded file that would reset or raise the budget. The error names the flag of `authority task` with which the operator can decide that, after which the recovery succeeds.

**Rejected.** Ignoring every superseded file leaves no remedy if the cluster does run it, which the authority cannot know.

**Test.** `TestRecoverFromDiscardedTaskGrantsNoBudgetWithoutTheFlag` fails without the fix.

**Cost.** One more command if the discarded task was the published one.

**No bugs.** Two other reports of those runs concern a copy that has missed a rotation of the receipt key, and has not rotated again as the manual requires. In one, a recovery is refused and names the rotation. In the other,
a second recovery adds the missing retirement to a task that the cluster would refuse.
