# A long outage hid lost receipts

**Finder.** An independent model that tested the fixes of lost data. All servers lost power for 12 minutes and rebooted onto old disks. The round was
published with 300 of 303 receipts, although the three meters were running.

**Cause.** After 10 minutes of failures, a meter falls back to its configured servers and the coordinator. It waited there for the end of the round,
and the coordinator ignores presented receipts.

**Fix.** After a fallback, a meter that has a receipt to present fetches the current announcement, and returns to its shard if the round and the shard
are unchanged. That costs one request. A meter whose backoff, up to 90 s, outlasts the shard's minute still counts as [absent](loss-in-both-groups.md).

**Test.** `TestMeterPresentsItsReceiptToItsShardAfterALongOutage`.
