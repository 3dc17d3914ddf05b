# Each task of a pilot counts the excluded meters as sleeping again

**Finder.** An independent model that tested the operator's tools. After three more tasks of a pilot and a restart, `status` waited for 28 idle meters, of 10 in all.

**Cause.** `carrySleepingMetersInto` added the meters that sleep until the next task at every new sequence number, even if that task excluded them too. The record had no IDs,
so it could not tell a repeated pilot from a larger one.

**Fix.** The record holds the latest return time instead of a count. Merging two records takes the later time, so a repetition changes nothing. `status` names that time, the meters
that are back and the minimum roster. The wait also ends when the meters are due, instead of three hours after the restart.

**Cost.** The time is rounded up to a minute, so the log gets at most two entries a minute while meters fall asleep.

**Test.** `TestPilotTasksWaitForSleepingMetersOnlyUntilTheirReturn`.
