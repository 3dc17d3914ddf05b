# The longest round interval showed as `blocked`

**Found by** an independent model that tested the operator's tools.

**How it showed.** After `--round-interval 2562047h47m16s`, `status` showed `blocked` at once.

**Cause.** Adding three seconds to the interval overflowed.

**Fix.** The sum is computed in floating-point seconds. It costs nothing.

**Test.** `TestLongestRoundIntervalIsNotBlocked` failed before the fix.
