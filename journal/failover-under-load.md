# The uploads during a failover

## Problem

When the machine of both leaders was killed at half of the receipts, the faster survivor was 70% idle for 1.5 s. The logs of two reference rounds and one of the fleet, on three servers, divide that time:

| Step | Time, s |
|---|---|
| From the kill until the kernel has freed the memory and closed the sockets | 0.15 to 0.3 |
| The shard's election | 0.43, 0.50, and 1.04 with a split vote |
| From the election until the survivors take uploads again | 0.3 to 1.0 |
| Work that the window of 1,024 uncommitted uploads held | 0.4 at most |

On one machine with separate cores for each server, a read barrier took 20 to 50 ms under load, and up to 250 ms. The election still took 0.3 to 0.4 s there with idle cores, so much of it was timers.

## Changes

**All followers campaign together.** The stagger of 0.15 s per rank avoided split votes only if both followers noticed the end at once and messages were fast. A pre-candidate now yields to a longer log or a lower ID, and one that
refuses a shorter log campaigns at once. `TestFailoverWaitsForNoTimeoutAfterTheLastDisconnection` has 216 cases. They give these times from the last disconnection to a leader:

| Time per message | Before: mean; longest, s | After |
|---|---|---|
| 75 ms | 0.51; 1.50 | 0.41; 0.53 |
| 150 ms | 0.86; over 1.9 | 0.68; 0.75 |

A silent failure keeps its timeouts. A follower yields once, because a former leader that can send but not receive has the longest log and never wins.

**Polls for the result leave room.** Two survivors need 18,800 connections each, and have 17,000. Polls were deferred only at 14,000 parked connections, so the listener turned uploading meters away while 11,000 finished ones
were held, and the active ones could fall to 3,000. A trace showed up to 2,200 deferred connections per survivor. A poll for the result is now deferred when fewer than 3,000 connections are free. In one run each on one machine, the deferrals
had the same peak, and ended at about the same time; its meters had their keys already, and bounded its rate. The gain is therefore argued, and not measured.

**The commit window holds 2,048.** The default buffers hold 2,083 uploads of the reference size, so this needs no larger memory budget. A window of 3,072 would have covered the whole failover, at 160 MB more. Not measured alone.

**A confirmation overlaps with its barrier.** After the kill, receipts came in bursts 0.5 to 1.3 s apart. Each receipt needs two comparisons with the checkpoint, and each of those waited for a barrier and then for a commit. Not measured alone.

## What failed

- A campaign at the moment of the disconnection turned a false alarm of both followers into an election. It now waits for one heartbeat interval.
- Repeating a campaign after a split vote changed none of the 216 cases, once followers yielded, and was dropped.
- A replica that returned during the fleet's uploads received its log at 18 MB/s, and served after 18 s. With an idle leader that took about 4 s. I suspected the leader's reads, each of which waits for a core again, and
  the transport's window. Between two processes, with 60 ms of runnable goroutines in the sender, one link carried 62 and 80 MB/s. With 16 concurrent reads it carried 58 and 52, and with a smallest window of 8 MiB, 78 and 84. Neither was kept.
  The leader also retransmitted 1,400 to 2,200 segments a second then, so a single TCP connection may be the limit. This is open.
- Garbage collection is not the cause of the slow messages: without it, the barriers took as long.

A meter whose replica has ended keeps its key and its ciphertext. It must repeat the proof, because the seeds of an attempt exist only on that replica.
