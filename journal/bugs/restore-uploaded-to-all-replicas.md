# With a keyring, a restore never finished on a slow uplink

**Finder.** An independent model that tested the operator's tools. After one certificate was revoked, `operator task --restore` failed at 128 kbit/s after its ten minutes.

**Cause.** The check that precedes a keyring uploaded the backup to all replicas at once. The uploads divided the link, so each exceeded its limit of 54 s and started again.
That became fatal when an unchecked task began to count as refused.

**Fix.** The replicas are still asked for their newest task at once, but one upload runs at a time. The next starts when it fails or has used half of the remaining time, so a
replica that answers slowly on purpose cannot block the check. An upload that progresses [is not cut off](upload-cut-off-at-its-share.md). The first case now takes 52 s.

**Cost.** A replica that falls silent between its two requests delays the check by one attempt's timeout. The backup is still uploaded twice: for the check and for the change.

**Test.** `TestCheckTaskUploadsToOneReplicaAtATime`.
