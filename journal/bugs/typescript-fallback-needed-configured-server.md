# The TypeScript client did not return to its shard while its configured server was down

**Finder.** An independent model that tested the fix for [a shard outage](typescript-outage-before-upload.md).

**Effect.** The shard was down for 40 s after the check-in, and the only `--server` stayed down. The client lost its round, without a charge, in three of three runs.

**Cause.** After 30 s of failures, the client dialed only its configured servers, without a limit. It did the same while it waited for a round or uploaded, and when no replica had an announced task or bundle.

**Fix.** The fallback starts with a configured server, and continues with the coordinator and the shard of the last directory, as far as the task allows their addresses.

**Cost.** None.

**Test.** The cases without a configured server in `recovery.test.ts`. On the real programs, the client now got its receipt (one run).
