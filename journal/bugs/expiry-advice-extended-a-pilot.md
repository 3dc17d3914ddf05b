# The expiry advice extended a pilot

**Found by** an independent model that tested the operator's tools.

**Symptom.** A pilot signed with `--days 5` at once printed the advice to run `authority lease`, which extends it to 30 days.

**Cause.** The advice ignored pilots, whose lease should be short.

**Fix.** It says to extend a pilot only if needed, and with a short `--days`. One text serves the authority, `status` and the coordinator.

**Tests.** `TestExpiryAdviceKeepsAPilotShort`.

**Cost.** The advice is longer for every task.
