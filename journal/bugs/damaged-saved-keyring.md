# A damaged saved keyring was ignored, or had an unsafe remedy

**Finder.** An independent model that injected disk faults flipped a bit of `adopted-trust.pem`, and the replica did not start. The test for that case then showed that a file
cut off after its root certificate was accepted, without its revocations.

**Cause.** A trust file without a keyring is valid, and counted as merely outdated. For other damage, the error said to delete the file, which is safe only with a current `trust.pem`.

**Fix.** The server refuses a saved file without a keyring, since it never writes one. The remedy is one step: overwrite the file with the operator's trust file, which has the same format.
A copy from before the first revocation is refused again.

**Rejected.** Starting with `trust.pem` and learning the keyring from the group: until then the replica would accept revoked servers, and a keyring that was sent directly is in no log.

**Cost.** The replica stays down until an operator acts.

**Test.** `TestDamagedKeyringIsRefusedWithAWorkingRemedy` flips a bit in every byte, and cuts the file at every offset.
