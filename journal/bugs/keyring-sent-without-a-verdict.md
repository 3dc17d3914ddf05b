# `operator task` sent its keyring if no replica had answered

**Finder.** The model that wrote [the check before the keyring](refused-task-command-had-an-effect.md) listed it as a cost. If the coordinator returned after the 5 s of that check, it could refuse a task whose keyring was in effect.

**Cause.** Only a refusal stopped the command. A timeout did not, nor did an unreadable `published-tasks`.

**Fix.** The command now needs an acceptance, for which it waits until `--timeout`. `--force-keyring` goes on after 5 s, as before.

**Cost.** A revocation without a leader needs that flag, which the error names.

**Remaining.** If another command changes the task between the check and the change, the keyring still precedes a refusal, and the error says so. Committing the task first would let a breached leader delay its own revocation.

**Tests.** `TestUncheckedTaskCountsAsRefused` and `TestRefusedTaskDoesNotPublishItsKeyring`.
