# The TypeScript client kept a witness beside its receipt

**Finder.** An independent tester of the clients. After a kill between the receipt's file and the next write of the state, a run without servers kept the witness until
its timeout, and then reported no receipt.

**Cause.** It presented the stored receipt before it looked at the pending upload.

**Fix.** At its start, the client ends a pending upload whose receipt is on disk, and returns that receipt.

**Test.** `recovery.test.ts`.
