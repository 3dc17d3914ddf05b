# An empty address extended the lease

**Found by** an independent model that tested the operator's tools.

**Symptom.** `authority lease --add-address ''` extended a lease of 2 days to 30.

**Cause.** The flag parses to an empty list, and a command without addresses is an extension.

**Fix.** An empty `--add-address` or `--remove-address` is refused, also by `authority task`.

**Tests.** `TestEmptyAddressFlagDoesNotExtendTheLease`.

**Cost.** None.
