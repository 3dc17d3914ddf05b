# Checkpoints on the key holders

## Problem

If majorities of a shard and of the coordinator returned with disks from one round's uploads, the servers saw a power cut and some dropouts. Only a holder of a lost
receipt could tell them otherwise, and the sum waited 60 to 150 s for one. With 100 lost receipts whose holders presented nothing, a cluster of real processes published
500 of 600 receipted updates. [No rule on the servers alone](clock-numbering-on-servers.md#what-remains) can fix that.

## Design

Key holders do not roll back with the servers, and a round needs 60 of them anyway. The coordinator chains the checkpoints that add uploads by a hash, and a receipt
waits until 41 members have fsynced an ID that covers it. A member presents its ID to get the tally. A coordinator that has lost the link refuses, so at most 59 can endorse.
Twenty unknown IDs, one more than can be stolen, prove the loss: the round ends as `unknown`, and training halts. The same test now ends so within a second of the restart.

| Choice | Alternative | Reason |
|---|---|---|
| A member stores 40 bytes, and the coordinator compares | The member stores the bitmap, and compares it with the manifest | The manifest has only sums and Merkle roots. The threat is an honest coordinator with an old disk; a breached one can already omit an update |
| A hash chain | A count of uploads | After a rollback, other uploads raise the count again |
| 41 acknowledgments | 60, which would also tolerate 19 stolen members during the rollback | Receipts would wait for the 60th fastest household link, and stop with the first member beyond the tolerated 40 |
| An endorsed manifest acknowledges all of its uploads | Wait for 41 in every case | A member stores no ID after it has accepted a manifest, so the last receipts could wait forever |
| One ID per member every 200 ms | One per checkpoint | It bounds a meter's flash writes, and the coordinator's requests to 500 a second; [100 ms was measured too](connections-and-polls.md) |
| Each replica batches the IDs for 25 ms | One log entry each | The acknowledgments would be most of the coordinator's log |

These alternatives were argued, not built.

## What it deleted

The wait of 60 to 150 s after a restart, the replicas' listening clocks and retained receipts, and the meters' periodic presentation on connections of its own (75,000 in a slow reference round).
A poll still carries the last receipt, because only that reveals a round that all servers have forgotten.

## Cost

No receipt is issued while 60 key holders are unreachable; the uploads are stored, and their receipts follow. `committee_loss.toml` and `committee_outage.toml` pass unchanged.

## From 41 to 60 acknowledgments

The first choice was wrong. The promise check showed that one stolen or restored member among the 41 lets a double rollback omit receipted updates, while every other promise
tolerates 19. A round needs 60 live members for its endorsement anyway, so the larger quorum stops no round that could finish. Receipts now wait for the 60th fastest member, and pause
while 41 are unreachable. `TestReceiptsWaitUntilNoQuorumLacksTheirCheckpoint` counts the stolen members, and fails with 41. The effect on three servers has not been timed.
