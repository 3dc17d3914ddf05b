# Simultaneous commands lost the revocation of a certificate

**Finder.** An independent model that tested the fixes of the operator's tools. With eight `authority revoke-certificate` commands at a time, 5 of 70
that exited 0 had no effect.

**Cause.** A command read `authority.pem` before it took the lock. That was harmless while the file was constant, but it now has the keyring.

**Fix.** The lock comes first. It costs nothing.

**Test.** `TestAuthorityLocksBeforeItReadsItsKeys`.
