# A removed register voids later hours

**Finder.** An independent model that tested the fixes of the readings reader. A column that had been empty for 6 days voided 144 hours. With `-`, `null` or one later row of `error`, it voided all 720, and placeholders before a solar installation voided 1,440.

**Cause.** These files look like an outage of one sensor, which [used to count as zero](unavailable-register-counted-as-zero.md).

**Fix.** None. Undoing that fix would restore silent wrong values, which are worse.

**Test.** `TestKnownIssueRemovedRegisterVoidsLaterHours` shows the removed column in each form.

**Cost.** The hours are missing, with a warning, and the forecast can fail.
