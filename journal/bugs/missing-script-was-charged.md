# The fix for a learner's missing script showed a home's files to the servers

**The first bug.** An independent reviewer of the limits saw a real meter with `--learner 'python3 missing.py'` charged for an empty update. The fix ran the learner without a request,
at the meter's start and before each check-in. If it ended with its input unread, the meter stayed out as `misconfigured`.

**Found by** an independent tester of that fix.

**How it showed.** A learner loaded the log of the home's charger before its request, which the manual of release 39375743 permits. Of three real meters, only the one without that file stayed out of both rounds.
A meter first connected 0.8 s after its start with a log of one row, and 2.8 s with 2,000 rows. Under that release all three had receipts, and both times were 0.8 s.

**Cause.** A learner is not sandboxed, so it can depend on the home before it reads its input. The manual promises that no server can tell a crash.

**Fix.** The first fix is undone, because the leak is worse than the wasted budget, which `meter status` reports and `check-learner` prevents.

| Option | Result, on paper |
|---|---|
| Tell authors to read the request first | Existing learners leak after the upgrade |
| Give the check at the start a fixed length | The participation still leaks |
| Hide the home's files from the check | The meter cannot tell them from scripts and modules, and every such learner would stay out |
| A marked request with synthetic readings, for learners that declare support | No leak. It extends the protocol, and is the fix of the open bug |

**Cost.** A learner with a missing script or module is charged again, which is an open bug. A meter with `--learner` checks in 1.2 s sooner than with the first fix.

**Tests.** `TestCheckStartFailsOnlyIfTheKernelRefusesTheProgram` has such a learner, and the crashing learner of `TestOwnModelTrainsWithPythonLearner` again ends without reading.
Both fail with the first fix. `TestKnownIssueLearnerThatAlwaysFailsPassesTheCheck` shows the open bug, of which [a later fix](missing-script-without-a-run.md) removed the missing script.
