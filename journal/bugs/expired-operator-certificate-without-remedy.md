# An expired operator certificate gave no remedy

**Finder.** An independent model that tested the operator's tools. The commands printed only the error of the verification.

**Cause.** An error from loading the certificate returned before the lookup of remedies.

**Fix.** It now passes through that lookup, at no cost.

**Test.** `TestExpiredOperatorCertificateGetsARemedy`.
