# A running learner blocked the recovery from a lost majority

**Found by** an independent model that tested the history IDs, on the real programs.

**Symptom.** Two replicas lost their disks while the replacement of the third was pending. The group never recovered, although the new replica ran. No release had this bug.

**Cause.** The new history ID needs the learner. Its configuration listed only the two empty replicas, whose reports named no members, so it never queried the survivor.

**Fix.** A report lists the newest members that its sender knows. A replica that knows no membership with its own ID queries them too.

**Tests.** `TestLearnerFindsASurvivorOutsideItsContacts`.

**Cost.** Each report has one more list of members.
