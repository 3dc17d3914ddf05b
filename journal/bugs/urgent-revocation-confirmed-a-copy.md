# An urgent revocation confirmed a restored authority for good

**Finder.** An independent model that reviewed [the refusals of a copy](copy-took-itself-for-complete.md).

**How it showed.** A restored authority lacked an enrollment, and refused the first step after a breach, `authority revoke-certificate operator`. Its remedy asked for the lost enrollments first, on which no revocation depends.
With `--assume-complete` it revoked the name, and then signed a policy without that enrollment and without a warning.

**Cause.** One stored confirmation covered both the lost revocations and the lost enrollments. An operator had to choose between a late revocation and a false confirmation.

**Fix.** On `revoke-certificate`, the flag applies only to that command, and the refusal says so. Revoking without any flag was rejected, because the operator would not learn that certificates can be missed.

**Cost.** A copy needs the flag for each revocation of a name until another command has confirmed it.

**Test.** `TestUrgentRevocationOfANameDoesNotConfirmACopy`.
