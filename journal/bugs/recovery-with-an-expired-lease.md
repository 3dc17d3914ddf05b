# The first step of the recovery was refused after the lease had expired

**Found by** an independent model that tested the operator's tools.

**How it showed.** `operator task` refused the file that `revoke-certificate` had signed, because a complete task's lease had expired. The error named the remedy.

**Cause.** A revocation keeps the expiry, and docs/recovery.md assumed a current lease.

**Fix.** The step now says to run `authority lease` in that case. No code changed, so there is no new test. A revocation that extended the lease by itself would expose a pilot's meters for longer than the authority chose.
