# An older copy of the authority repeats a revocation without effect

**Finder.** An independent model that tested the fixes of the operator's tools. A name was revoked, its certificate renewed, and the authority
restored from a copy that precedes both. A second revocation of the name exited 0, and the renewed certificate still worked.

**Cause.** A name is revoked up to the keyring's sequence number, which the copy counts again, so it signs the same task a second time.

**Fix.** Each revocation of a name has a random nonce, and a later keyring must keep the entry or raise its sequence. The copy's task is therefore refused,
with the steps of the recovery. `authority recover` extends such a revocation to the certificates that the lost directory issued. A nonce per keyring
would have missed a copy that makes a second change before it publishes. The cost is 32 bytes per name.

**Test.** `TestOlderCopyRevokesCertificatesIssuedSinceTheCopy`, and `keyring.test.ts`.
