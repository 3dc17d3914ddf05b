# A copy of the authority revoked a name without effect

**Found by** an independent tester of the operator's tools. The lost directory had revoked another name without publishing that, and then issued a certificate. The copy revoked its name, and it stayed valid.

**Cause.** Certificates and revocations were ordered by the keyring's number, which each copy counts by itself.

**Fix.** A certificate has the number of its own name's last revocation, and [that number is a time](../authority-copies.md). The check is unchanged, so released meters apply it. The command takes up to a second longer.

**Test.** `TestCopyRevokesANameUnderAnUnpublishedKeyring`.
