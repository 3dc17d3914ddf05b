# A server passed on a bundle that was corrupted in its memory

**Found by** a review of what the coordinator's state digest covers, and shown by flipping a bit in tests.

**Symptom.** A replica served the corrupted bundle, and a shard's replica stored it in its snapshot. No total can be wrong through this, because a meter uploads nothing if the
committee has certified another bundle. But the meter has saved the bundle by then, and forecasts with it until the next version, which never comes after a task's last step.

**Cause.** The bundle is not signed, and neither the shards' state nor the boards had a checksum of it.

**Fix.** A board compares a CRC32C before each download, and before the coordinator sends a directive. On a mismatch it refuses, and the server exits. A shard takes its own checksum
from the log entry, and compares it when it has stored the directive and at each snapshot.

**Tests.** `TestCorruptedBundleIsNotServed` in `internal/server/httpapi`, `TestCorruptedBundleReachesNoSnapshot` in `internal/server/shard`, and
`TestCorruptedBundleIsSentToNoShard` in `internal/server/coordinator`.

**Cost.** One CRC32C pass over the bundle for each download of it or of the task, including a deferred one. A bundle has up to 4 MiB. That pass was not timed.

**What remained.** A bit could still flip in a transfer's buffer. [Digests from the origin](../digests-from-the-origin.md) closed that gap.
