# Meters that a copy had enrolled refused the recovered task

**Finder.** An independent tester of the authority's copies. A copy with 10 meters enrolled 1,690 more, and then recovered a task that had counted 1,500. All of the copy's credentials refused the task that `authority recover` wrote, and it did not say so.

**Cause.** The meters had outgrown the copy's policy, so their credentials demanded the [whole fleet's list number](../authority-copies.md). The recovered task had a lower one.

**Fix.** The recovery applies the rule of an enrollment to the recovered policy. If the fleet is within its population limit and at most twice the one that it has counted, the recovery signs it as the next task. Otherwise the command
prints how many meters need a new task. Raising only the list's number would let meters serve on committees whose seed was public before their keys were enrolled.

**Cost.** In that case the recovered task gets a new number, so the first round of a sampled one waits an hour.

**Test.** `TestRecoveryAdmitsTheCopysEnrollmentsUnlessTheyHaveOutgrownThePolicy`.
