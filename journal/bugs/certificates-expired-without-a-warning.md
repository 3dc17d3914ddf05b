# Certificates expired without a warning, and the documented renewal could not finish

**Finder.** An independent tester of the operator's tools. A second one reproduced it with certificates of 25 s: `status` had no warning, and `operator wait` timed out after the first and the second machine.

**Cause.** Only a Prometheus alert watched the expiry, and nothing watched the operator's own. The manual prescribed a rolling restart after the expiry too, whose `operator wait` needs every replica.

**Fix.** `status` warns 30 days ahead, about the first replica to expire and about the caller's certificate. The manual and the printed remedy say to restart every expired replica without waiting.
`operator wait` is unchanged, because it cannot authenticate an expired replica.

**Test.** `TestStatusWarnsBeforeACertificateExpires`.
