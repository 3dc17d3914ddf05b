# A halted task past `max_round` seemed to need only a resumption

**Finder.** An independent model that tested the operator's fixes. The headline of `status` was "no round opens until an operator resumes training".

**Cause.** `DescribeAllowance` compared the steps with their limit, but not the round.

**Fix.** It compares both.

**Test.** `TestHaltedTaskPastItsLastRoundNeedsANewTask`.

**Cost.** None.
