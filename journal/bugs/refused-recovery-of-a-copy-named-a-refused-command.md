# The refused recovery of a copy named a refused command

**Finder.** An independent model that reviewed [the refusals of a copy](copy-took-itself-for-complete.md) argued it from the code, and another reproduced it. No release has this bug.

**How it showed.** An unconfirmed copy had forked from the cluster's task, which had a later budget epoch or a policy for too few meters. `authority recover` asked for `authority task`, whose refusal asked for `authority recover`.

**Cause.** Both refusals of the recovery were older than the confirmation, and their remedy is a new policy, which a copy does not sign.

**Fix.** For a copy, they add that signing needs `--assume-complete`, that the policy must allow for the missing meters, and that those must be enrolled after the recovery.

**Cost.** None. Such a copy is still confirmed before it has the lost enrollments, so the operator must remember them.

**Test.** `TestRefusedRecoveryOfACopyNamesTheConfirmation` follows each remedy until the recovery succeeds.
