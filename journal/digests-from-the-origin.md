# Bundles and snapshots carry a digest from their origin

**Problem.** TLS protects a transfer only between two buffers. In tests, a bit that flipped in one of them gave a shard and its meters corrupted models, and removed a confirmed
command from the state of a snapshot's recipient. Each machine computed its checksum from the bytes that it had received, so it had nothing to compare them with.

**Design.**

| Payload | Origin of the digest | Who compares it, and when |
|---|---|---|
| Bundle | Each coordinator replica, before it checks its own state digest | Each shard replica before it logs and before it applies the directive; a meter before it saves the bundle |
| Snapshot | The replica that takes it | The writer of the file, the sender, the recipient, and the state machine before and after it restores |

A corrupted directive or snapshot is refused and sent again. A meter discards the bundle and moves to another replica.

**Options.** These were compared on paper.

| Option | Result |
|---|---|
| Announce the certificate's `bundle_digest` | Chosen. It needs no new hash, and covers the version, in which a flipped bit would make a meter refuse later models |
| A digest without the version, so that a renumbered bundle keeps it | Not needed. A meter can put the announced version into its stored bundle and hash that |
| Check the directive only in the shard's request handler | The bundle is copied again before the log entry has a digest. The log command carries the digest instead |
| Store the snapshot's digest on disk | Not needed. The reader computes it before it verifies the record's checksum, so one of the two covers every moment |
| SHA-256 for snapshots | Peers are trusted, and CRC32C finds every single flipped bit. A snapshot has up to 1 GiB and is now hashed up to six times on its way from one disk into another replica's state |

**Cost.** An announcement has 32 more bytes, and a snapshot message 4. A meter whose download is newer than its announcement fetches that bundle a second time. No time was measured.

**Limit.** No digest can show a fault that precedes it. The few bytes of a directive's cursor and directory have none.

**Tests.** `TestBundleCorruptedInATransferBufferIsRefused`, `TestMeterSavesNoCorruptedBundle` and `TestSnapshotCorruptedInATransferBufferIsSentAgain` each failed without their check.
