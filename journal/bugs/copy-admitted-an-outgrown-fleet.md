# A copy of the authority admitted an outgrown fleet

**Found by** an independent tester of the operator's tools. A copy with 10 meters signed a task that 7,500 further meters accepted, although its policy protects only 7,500 in all.

**Cause.** Their credentials skipped one task number, which the copy reached with its next task.

**Fix.** [The revocation list's number counts the fleet](../authority-copies.md), and those credentials demand it. A recovered task states how many meters the copy lacks. The list's number can now rise by thousands.
An enrollment that fitted the last policy remains a known issue.

**Tests.** `TestOutgrownFleetRefusesACopyUntilThatHasEnrolledIt`, `TestFleetThatPrecedesTheFirstTaskRefusesAnEmptyCopy`, `TestRecoveredTaskCountsTheMetersThatTheCopyLacks` and `TestRecoveryAdmitsNoOutgrownFleetToTheOtherCopysPolicy`.
