# The headline of a halted, complete task asked only for a resumption

**Finder.** An independent model that tested the fixes of the operator's tools. `status` said that no round opens until training is resumed, but the task had no steps left.

**Cause.** `DescribeAllowance` took completion from the state, in which `halted` has precedence.

**Fix.** It names both the new task and the resumption.

**Test.** `TestHaltedTaskWithoutStepsNeedsANewTask`.

**Cost.** None.
