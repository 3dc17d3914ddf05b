# Uploads collapse on links far below the supported minimum

This bug is open.

**Found by** [the runs with large rosters](../large-rosters-under-faults.md), which listed no known issue. An independent tester repeated both of their collapses.

**How it showed.** Three network namespaces each ran a replica of the coordinator and of the shard, behind queues of 100 ms. These are single runs on four cores, most of them beside other work.

| Links during the uploads | Meters | Result |
|---|---|---|
| They fall to 15 Mbit/s after 5 s. Half of the meters are slow | 6,000 | 821 receipts after 90 s, and then **no serving shard for over 30 s,** when the run was stopped. The bytes need 176 s |
| 20 Mbit/s outbound only | 3,000 | All receipts after 44 s, and no repeated upload |
| 10 Mbit/s outbound only | 3,000 | **44 receipts after 50 s,** and 2,309 after 120 s, with 2.1 verifications per meter and an election |

**Cause.** It is not fully traced. A window admits [10 Mbit/s whatever its probes report](jitter-stalled-slow-meters.md), so round keys fill such a link, and the log's single connection gets little of it.
Meters that were charged before a link fell [cannot slow their retries](../goodput-floor.md#limits). That is the probable cause of the first row.

**What failed.** [Both options](../../experiments/partial-batch-limit/change.patch) ran at 10 Mbit/s outbound. Neither was adopted, because neither ends the stalls, and each changes the path of every upload for a link of a tenth of the minimum.

| Option | Receipts after 50; 120 s | Verifications per meter | Longest time without a receipt, at least |
|---|---|---|---|
| At most two batches that are not full are uncommitted per replica, so a slow log gets fewer entries | 289; 2,784 | 2.4, with four elections | 30 s |
| Also no round key beyond the window's limit while those two are uncommitted | About 1,400; at least 2,983, sealed after 110 s | 1.5 | 10 s |

**Tests.** `TestKnownIssueDownloadsLeaveNoRoomOnALinkOfTheMinimumRate` runs the first cause in virtual time. The retries have no test of their own: in the model of
`TestKnownIssueConnectionAttemptsKeepAQueueFull`, charged meters kept 45 Mbit/s full for 69 s and 100 Mbit/s for 54 s, which does not explain the difference between those links.
