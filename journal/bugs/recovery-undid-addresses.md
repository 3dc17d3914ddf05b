# Recovering an older copy of the authority undid a change of addresses

**Finder.** An independent model that tested the fixes of the operator's tools. After the documented recovery, the lease allowed a removed replica
again, and lacked its replacement.

**Cause.** The addresses went with the later policy, which the refused command itself had signed from the older copy.

**Fix.** A recovery always takes the addresses of the published task. The cost is that a refused change of addresses must be repeated, as the steps
already say.

The first fix missed a copy whose sequence numbers had overtaken the published ones, for which the recovery changed nothing.

**Test.** `TestRecoverKeepsThePublishedAddresses`.
