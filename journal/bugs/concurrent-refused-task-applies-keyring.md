# The refused one of two concurrent `operator task` commands applies its keyring

**Finder.** A model's lead, which a test of the command's steps confirmed on a real cluster. With a keyring from another copy of the authority, the original's next task is refused until `authority recover` merges it.

**Cause.** The check, the keyring and the task are separate requests, so another task can be accepted between them.

**Fix.** None. The keyring has to precede the task, so that a revoked leader cannot confirm and discard it. Reserving the verdict would change the protocol and the stored state.
The keyring has the authority's signature and only adds revocations, and the error says that it stays in effect.

**Test.** `TestKnownIssueConcurrentRefusedTaskAppliesItsKeyring`, which also runs the remedy.

**Cost.** Operators must run one such command at a time.

It was fixed later; see [the task chain](../task-chain.md).
