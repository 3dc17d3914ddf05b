# Meters that fetched the key on a new connection did not delay the seal

**Found by** an independent tester of the sealing rule.

**How it showed.** A shard's replicas restarted before the uploads. 2.5% of the roster were later away for about 3 s, and all of them were charged without a receipt. Release 39375743 lost none.

**Cause.** Until its first record, a meter counted only on the connection of its check-in. A restart, a failover or a deferral ends that connection.

**Fix.** A replica also counts the connections that have had the key without a check-in, but no more than there are meters that have signed a record on such a connection. They count as silent meters do, so they add at most 20 s.

**Test.** `TestKeyDownloadsWithoutACheckInCountUpToTheirSigners` and `TestUploadsWaitForReconnectedMeters`.

**Cost.** Once over 0.5% of a roster have reconnected, unsigned requests can delay the seal by 20 s. With 2% of ordinary dropouts, the uploads of 600 meters took no longer after a restart than without one.
