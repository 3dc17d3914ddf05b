# The TypeScript client waited 24 s for a stalled bundle

**Finder.** It was known for the answer to a poll with an attached bundle. An independent tester reproduced it with a server that stalls.

**Cause.** The inactivity timeout included the poll's wait time of 20 s, also after the response had begun.

**Fix.** The response's header ends that allowance. With a timeout of 1 s and a server that stalls, the request fails after 1.0 s instead of 21.0 s. Later polls on the connection are still held.

**Test.** `stalled-body.test.ts`.
