# A late learner with many processes delayed the end of the window

**Finder.** Two independent testers, of the clients and of the privacy promises. On one core, the request for the round key came 33 to 45 ms later after
a late learner with 64 processes, and up to 682 ms later with 256.

**Cause.** The meter has to be scheduled to send `SIGSTOP`, and it competed with those processes at equal priority.

**Fix and cost.** The learner has the lowest priority at the end of its window. [The design entry](../learner-priority.md) has the options and the cost on a busy gateway.

**Test.** `TestLearnerHasTheLowestPriorityOnlyAtTheEndOfItsWindow`.
