# A retired receipt key is valid for the tasks of a recovered authority

**Finder.** An independent model that tested the operator's fixes, as a lead. A copy with task 1 recovered a trust file that retires its key after task 3, and then signed task 2.
A receipt with the retired key's signature verified under that task.

**Cause.** The next sequence number ignores the keyring's `LastTaskSequence`.

**Fix.** None. Both attempts were undone, because independent models that tested them found losses of privacy. The bug itself needs a stolen receipt key, and reveals no data.

1. *Number new tasks above every retirement.* That also superseded policies which the directory had never seen. `rotate-receipt-key` signed the policy of task 1 as task 4, and a cluster that ran
   a pilot as task 3 accepted it: epsilon rose from 30 to 60, for all meters. If the fleet had outgrown the policy, `authority lease` still signed a task under the retired key.
2. *Refuse each number that a retired key covers, but record the policy, so that repeating `authority task` passes them.* `authority enroll` was refused too, so the task was signed before the lost
   meters were enrolled again, and a policy that protects 7,000 meters admitted 8,001. Each failed command also applied its flags: `--reset-privacy-budget` reached epoch 4 instead of 2,
   which gave every home another budget, and `--remove-address` failed from the second time on.

A further attempt has to allow enrollment before the first task, change nothing in a refused command, and supersede no unknown policy without the operator's decision.

**Test.** `TestKnownIssueRetiredKeyCoversTasksAfterTrustRecovery` shows the bug, and `TestTaskAboveTheLostSequencesRefusesTheRetiredKey` checks both workarounds.

**Cost.** Without a task file, the operator has to sign past the lost sequence numbers, and no command enforces that.

It was fixed later; see [the task chain](../task-chain.md).
