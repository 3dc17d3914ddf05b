# A task that a rebuilt cluster must not get still sent its keyring

**Finder.** An independent model that tested the fixes of the operator's tools. `operator task` was refused, but its revocations took effect.

**Cause.** The command compared the task with `published-tasks` only after it had sent the keyring.

**Fix.** That comparison is also part of the check before the keyring, which costs one more request to each replica.

**Test.** `TestRefusedTaskCommandHasNoEffect`.
