# The remedy for an alert named causes that cannot fire it

**Finder.** An independent model that tested the operator's tools. Ten revoked and five foreign meters caused no status 403, so `UnauthorizedRequests` never fired for its documented causes.

**Cause.** A revoked meter reads the task and never checks in, and a foreign one ends the TLS handshake.

**Fix.** The manual names the real cause, which is less harmless: a modified or faulty client. The code is unchanged.

**Test.** `TestUnauthorizedRequestsRemedyNamesAModifiedClient`, which checks only the manual's text.
