# The dashboard's badge hid an outage while training was complete

**Found by** an independent model that tested the dashboard.

**How it showed.** With the shard down, the badge and the tab said "complete".

**Cause.** They showed the state of training, which is `outage` only while rounds are due.

**Fix.** Both show the outage while training is paused or complete. The state in `status` and in the metrics is unchanged, because programs wait for it.

**Test.** `TestBadgeAndTitleShowAnOutageWhileTrainingIsAtRest`.

**Cost.** None.
