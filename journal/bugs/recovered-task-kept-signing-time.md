# A task from `authority recover` had an earlier task's signing time

**Finder.** An independent model that tested the fixes of the operator's tools, by reading the code. A test has reproduced the wrong time.

**Cause.** If the recovery needs a new task, `advancePolicy` copies a policy and gives it a new sequence and seed. It kept the time. A coordinator that had
recorded a loss since then would refuse the new task, and its error would state a false time of signing.

**Fix.** The new policy gets the current time, as one from `authority task` does.

**Test.** `TestTaskThatRecoverCreatesHasItsOwnSigningTime`.

**Cost.** None.
