# A receipt waits for the coordinator's checkpoint

## Problem

Two of a shard's three replicas reboot onto old copies of their disks. To the shard that is a power cut, so only the coordinator's
checkpoint can show the loss, and the checkpoint trailed the receipts. [lost-majority.md](lost-majority.md) had accepted that gap to keep
a poll and a commit out of every receipt. `TestPublishedRoundHasEveryReceipt` measures it with real processes and 600 homes:

| Fault | Before | After |
| --- | --- | --- |
| The coordinator is down while 100 uploads commit, and the shard then loses them | Published with 500 updates; 600 homes held a receipt | Those homes had no receipt and uploaded again: published with 600 |
| Power cut of all servers at the 100th receipt | The checkpoint had 87 of the 100 | It has all 100, and the round is refused |
| The shard falls back into a published round and takes 30 more uploads | 30 receipts for updates that are in no result | No receipt for them |

## Options

| Option | Verdict |
| --- | --- |
| The coordinator sends its stored checkpoint to every replica, which keeps it in memory | One cut link stops a replica's receipts, a restart forgets it, and the archive of a past round cannot tell which uploads it covered |
| The shard commits the checkpoint's bitmap | 12.5 KB per entry for 100,000 meters, and its indexes mean other meters after a loss of the roster |
| **The shard commits the IDs of the newly covered meters** | 4 bytes per receipt. The state holds only the set of unconfirmed uploads, which is empty for a released log or snapshot |

No route was added. Each comparison already carries the stored checkpoint, so it doubles as the confirmation. The shard holds its answer
until it has new uploads, and the coordinator repeats the request 10 ms after the previous one began. A receipt therefore waits for two more
commits, and for no poll interval.

## The end of a round

- **An upload just before the seal** is in the sum. The coordinator confirms the sealed checkpoint before it fixes the sum or refuses the
  round for too few uploads, so every update in a result can get its receipt.
- **After the round** the archive has only confirmed uploads. My first thought was to keep all, since an abandoned round has no result to
  contradict. But a shard cannot tell an abandoned round from a published one into which it has fallen back; that is the table's third row.
- **Without a coordinator leader** uploads commit and free their buffers. The request is held for 5 s and then gets 429, which keeps the meter
  on its connection. A 503 would move every waiting meter to the next replica, with a handshake, every few seconds.

## Tests that had to change

Several cases of `TestLostMajority` killed the coordinator and then waited for receipts, which no longer come. They now wait until both
replicas have applied the uploads. Their faults and expected outcomes are the same.
