# A lost keyring could not be recovered without a task file

**Found by** an independent model that tested the operator's tools, by reading the code. A test has reproduced it.

**How it showed.** The authority is restored from an older copy, the cluster is rebuilt, and no newer task file is left. Meters refuse every task whose keyring lacks an entry of theirs.
A revoked certificate can be revoked again only from its file, and a receipt key that the copy has never had cannot be retired at all.

**Cause.** The keyring survives in the operator's `trust.pem`, but `authority recover` read only task files.

**Fix.** It also reads a trust file, and merges that keyring by the same rules.

**Test.** `TestRecoverReadsTheKeyringOfATrustFile` fails without the fix.

**Cost.** None. A trust file does not name the current receipt key, so a new task cannot cover the receipts under a key that only the lost tasks had.
