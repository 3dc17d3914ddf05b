# A meter with another authority's state named no remedy

**Found by** an independent model that tested the operator's tools.

**Symptom.** After the authority was replaced, meters exited with `policy 7 is not signed by authority`, or asked for the latest trust file, which they had.

**Cause.** The errors for the stored task and keyring did not consider a new root key, and docs/recovery.md omitted that the state directory must be empty.

**Fix.** Both errors and that page name the empty directory, and say that it resets the home's budget. The ledger does not carry over.

**Tests.** `TestStateOfAnotherAuthorityIsRefusedWithARemedy`.

**Cost.** None.
