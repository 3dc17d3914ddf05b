# The failover signal flickered

**Finder.** An independent model that checked the promises under faults. After a partition had healed, `isFailingOver` was true now and then
although every replica served, which delayed the end of a phase.

**Cause.** The driver reads the time, and then the timers. A poll that ended in between made a timer's age negative, and a negative age is
less than the grace of 0 that a serving replica has.

**Fix.** The age is at least 0. It costs nothing. An earlier change only bounded the effect, because the cause was unknown.

**Test.** `TestFailoverTimer`.
