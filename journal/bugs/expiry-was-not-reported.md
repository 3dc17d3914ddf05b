# Neither client reported that the task had expired

**Finder.** An independent tester of the clients. After the end of the lease, `meter status` exited 0, and the TypeScript client kept waiting.

**Cause.** Both tested the expiry only in an open round, and honest servers open none then.

**Fix.** The status compares the newest stored lease with the clock, so the problem also ends with an extension. The TypeScript client tests the expiry once it has the bundle,
and at each poll that still announces its task.

**Tests.** `TestStatusReportsTheExpiryOfTheStoredLease`, and `meter.test.ts`.
