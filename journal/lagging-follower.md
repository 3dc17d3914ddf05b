# When a lagging follower stops serving

**Problem.** Meters wait for the next phase on any replica. After a slow disk, one follower announced the previous round for 16 s, and
1,080 of 40,000 meters missed check-in ([machine-faults.md](machine-faults.md)). An audit of the first release saw 11 to 15% miss it.
There were four causes:

1. A follower stopped only if its disk stored nothing for 3 s. Any progress kept it serving.
2. It could not see a slow link. A heartbeat's commit index ends at the follower's own log, and an append's waits in the same queue as the entries.
3. The server gave every reason for not serving the 3 s of grace that were meant for elections.
4. A request that was already held stayed for up to 30 s, and then got the old phase with status 200.

## Options

| Option | Result |
| --- | --- |
| Stop when the commit index is 10 s away (`experiments/lagging-follower`) | Check-in can close after ten seconds, so the limit is too long. Yet it already had a side effect: at 300,000 meters the receipt fraction fell from 0.9993 to 0.9944. My explanation, not measured: a commit needs only a majority, so a slightly slower follower trails without limit at peak, and losing its meters makes that worse, because the leader omits the commands that it forwarded itself |
| A `ReadIndex` before each announcement, or periodically | Not built. It is the same test of distance, and compares with the commit index, so a group whose `Apply` is slow everywhere would lose all its followers |
| The coordinator tells each replica the current phase | Not built. It misses a replica that is cut off from the coordinator too, and the replica package could not test it |
| Stop only when the lag matters: the watermark and the rate | Chosen |

The heartbeat carries the leader's applied index and the index of its last phase change, the watermark. Heartbeats have their own connection.
A follower that lacks the watermark for 1 s stops. One that only lacks uploads does not, however many.

The watermark alone would leave meters on a nearly dead follower for a whole upload phase. So a follower also stops if it replays the
leader's history at less than half its speed. That replaces the rule for a stalled disk, with the same 3 s. Half is a judgment, not a measurement.

While designing this I noticed a fifth case: a follower that receives the log but cannot reach the leader looks current, and its
proposals wait without end. The heartbeat now says whether the leader hears its recipient.

## What each part does

These are scripted schedules of the replica's simulation, with 20 seeds each, for a slow disk and for a slow link.

| Rule | 8 times slower: stops within 6 s | 25% slower for a minute, over 10 s behind: serves | Then lacks a new phase: stops within 1.5 s |
| --- | --- | --- | --- |
| Watermark only | No | Yes | Yes |
| Rate only | Yes | Yes | No |
| Both, and a distance of 10 s | Yes | No: stops after 50 s | |
| Both | Yes | Yes | Yes |

With real servers, a follower that is cut off held a request for the full 30 s without the fix of cause 4.

The rounds of 40,000 and 300,000 meters on separate machines have not been repeated with this rule.
