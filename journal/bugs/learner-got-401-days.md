# A learner got 401 days

**Finder.** An independent tester of the clients. The manual promises up to 400.

**Cause.** The worker keeps 400 days and the current one.

**Fix.** The request has the last 400, also with a larger `--recent-days`.

**Test.** `TestRequestHasAtMost400Days`.
