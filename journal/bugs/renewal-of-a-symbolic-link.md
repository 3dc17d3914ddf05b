# `authority renew` replaced a symbolic link

**Found by** an independent model that tested the operator's tools.

**How it showed.** The link became a regular file, and its target kept the old certificate.

**Cause.** The atomic write renames a new file over the given path.

**Fix.** The command resolves the link, and writes and names its target. It costs nothing.

**Test.** `TestRenewalFollowsASymbolicLink` failed before the fix.
