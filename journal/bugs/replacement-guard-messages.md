# The replacement guards misdescribed a stopped replica, and gave no remedy at a timeout

**Finder.** An independent model that tested the operator's fixes. A replica that was killed during the wait appeared as "answers, but is not serving", without a reason.
With `--timeout 8s`, the error lacked the reason for the guard and its remedy.

**Cause.** `checkGroup` kept the last status after a failed probe, and dropped the refusal when its context ended.

**Fix.** The error says that a replica which was serving has missed the last probe, and a timeout includes the refusal.
The verdict is unchanged, because a probe may merely have timed out.

**Test.** `TestReplacementGuardReportsAStoppedReplicaAndItsReasonAtATimeout`.

**Cost.** None.
