# `meter status` omitted the revocation of a meter outside a pilot

**Finder.** An independent model that tested the clients revoked a meter that a pilot's task did not name. The status said that the meter waited
for a task that names it, and lacked `revoked`.

**Cause.** The status read the revocation list of the accepted task only. A meter stores a task that excludes it as `refused-task`.

**Fix.** `LoadSummary` reads both, and selects the newer one by the rule that the meter uses for its lease. The budget still comes from the accepted task.

**Test.** `TestStatusReportsRevocationInARefusedTask`. Without the fix, the only problem was `no_models`.

**Cost.** `meter status` reads one more file.
