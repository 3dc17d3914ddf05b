# `simulate` called a correct refusal spoiled

**Finder.** A model that worked on the project. `simulate` failed a round that was refused after lost disks, and that `check` accepts.

**Cause.** The report took every refusal without totals for the effect of a malformed ciphertext, and required that the shard still counted every receipt.

**Fix.** Like the checker, it accepts a refusal that names lost state if the run replaced a majority of a group's disks at one time, or the cluster is external.
The scenario's pass criteria, such as `required_release_count`, still apply.

**Test.** `TestRefusalPassesOnlyIfLostDisksExplainIt` and `TestMajorityLossNeedsOverlappingFaultsInOneGroup`.
