# `operator task` made the trust file private

**Finder.** An independent model that tested the fixes of the operator's tools saw `trust.pem` change from mode 0644 to 0600.

**Cause.** The command saved a new keyring by renaming a private file over the path, which also replaced a symbolic link.

**Fix.** It replaces the link's target, with the same permissions. The file's owner is still the user who runs the command.

**Test.** `TestPublishKeyringKeepsTrustFilePermissionsAndLink`.
