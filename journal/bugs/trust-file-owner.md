# Publishing a keyring changed the trust file's owner

**Finder.** An independent model that tested the fixes of the authority. After `operator task` as root, the file's former owner could not read it.

**Cause.** The replacement kept only the permissions.

**Fix.** It keeps the owner and group too, and warns if it may not. It costs nothing.

**Test.** `TestSaveTrustKeepsTheOwner`.
