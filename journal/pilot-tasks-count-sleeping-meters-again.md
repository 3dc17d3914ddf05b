# Each task of a pilot counts the excluded meters as sleeping again

**Finder.** An independent model that tested the operator's tools. After three more tasks of a pilot and a restart, `status` waited for 28 idle meters, of 10 in all.

**Cause.** `carrySleepingMetersInto` adds the meters that sleep until the next task at every new sequence number, even if that task excludes them too.

**Fix.** None. The record has no IDs, so it cannot tell a repeated pilot from a larger one, and a changed sum would let replicas of two builds apply one command differently.
The count applies only while less than the minimum roster is waiting, so the round would lack meters anyway.

**Test.** `TestKnownIssuePilotTasksCountSleepingMetersAgain`.

**Cost.** For up to 3 hours after the restart, `status` hides that the pilot has too few meters.
