# A pending upload blocked the TypeScript client once its shard had moved

An independent model that tested the clients found this. It killed the client at its record, and rebuilt the shard at new addresses. Every later `contribute`
exited with "shard 0 has no address that the task allows", because the client used the stored lease until the upload was resolved.

The client now fetches and checks the announced task first, and uses its lease. It does not store that task yet, because the proof needs the policy of the upload's round.
That costs one more download of the task. `test/recovery.test.ts` shows it.
