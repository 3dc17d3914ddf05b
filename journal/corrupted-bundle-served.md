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

**Still open.** A bit can flip in a transfer's buffer, after the sender's check or before the receiver's checksum: `TestKnownIssueBundleCorruptedInATransferBufferIsServed`.
A snapshot in transit has the same gap. No check within one machine closes it, because the receiver has nothing to compare with. The announcement, which a directive includes, would have to
carry the bundle's digest for shards and meters to check, and a snapshot's header that of its data. Those changes of the protocols were not made.
