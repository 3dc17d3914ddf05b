# The key holders showed no absence of ineligible meters

**Found by** an independent tester of [the key holders' sample](absence-without-socket-evidence.md).

**How it showed.** Half of 560 meters were enrolled as ineligible, as those on cellular links are. Half of those lost all packets for 100 s, from 80% of the receipts. The seal came after about 45 s, and 28 were charged without a receipt,
if the meters were behind a TCP proxy, if the shard's leader restarted, or if all servers did. Without any of those, or with only eligible meters behind the proxy, all 560 got a receipt.

**Cause.** Key holders are drawn from the eligible meters, so only the shards' connections show the others. A proxy acknowledges for an absent meter. A restarted replica has only present meters, and its fraction of zero
was the shard's lowest. A meter without a connection counted as present.

**Fix.** A meter is also unreachable if it does not repeat a poll whose hold has ended. The lowest fraction omits a restarted replica for 100 s. While meters are unreachable, or after the restart of a whole shard, ineligible meters
with an upload and without a connection count as absent.

| Option | Why not |
|---|---|
| Only the first two changes, and a fixed hold after a whole shard's restart | One of two runs behind the proxy still lost 28. A meter closes its connection with its receipt, and many had not yet opened the next, so the quiet period was 84 s |
| Apply the unreachable fraction to all meters with an upload | Deferred meters dilute it when the present ones return |
| Count ineligible meters without a connection whenever over 0.5% are silent | A fleet whose polls are deferred, or whose meters run one round, would wait 100 s longer in every round with silent dropouts |

**Results.** These are single runs on four busy cores, in which nftables drops the packets of the absent meters' addresses.

| Charged without a receipt, of 560 | Before | After |
|---|---|---|
| Behind a proxy | 28 | 0 |
| Both leaders restart as the absence starts | 28 | 0, from 90% and behind the proxy |
| All servers lose power as it starts | 28 | 0 |

**Test.** `TestAbsenceOfOnlyIneligibleMetersHoldsTheUploads`, `TestFinishedMeterIsUnreachableUntilItRepeatsItsPoll` and `TestUploadsOfIneligibleMetersAreCounted`.

**Cost.** A replica's status has a further count. A fleet with over 13% ineligible meters can wait for up to 2 minutes without an absence, if over 13% of its roster have no connection. That needs a whole shard's restart or over 0.5% unreachable meters,
beside deferred polls or a small roster. With 560 meters and 2% dropouts, it happened after a power cut: 88 meters beside the key holders had no such connection, probably the verifiers.
An independent tester dropped 6% to 8% of 1,000 or 1,200 meters, of which a quarter were eligible. Without a fault, or with one replica killed or restarted, the uploads of eight rounds took 24 to 48 s.
After a power cut of all servers, they took 20, 40 and 120 s. The last round had 88 meters without a connection, which [were the verifiers](verifiers-counted-as-absent.md).

**What remains.** If every absent meter with a receipt was deferred, none is unreachable, and only the meters without an upload lengthen the wait. The last option would cover that.
