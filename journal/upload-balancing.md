# Balancing the uploads among a shard's replicas

## Problem

A meter chooses its replica at random, and stays there. On [three servers](round-on-separate-machines.md), the host took up to 40% of one machine's time, and one machine also leads the groups.
Their CPU use per second showed how long one surviving server was idle while the other finished its meters: at most 1 s in three runs, about 3 s in three, and 9 s in one. The last was the round of 28.5 s.
In the round of 300,000, the restarted server also got few meters back, and the rate stayed at 2,700 a second instead of 3,700.

## Options

| Option | Verdict |
|---|---|
| A meter leaves after a fixed wait | All queues are long in a burst, so most meters would pay for another handshake and proof |
| A replica compares its queue with the uploads that the shard lacks | Those include the dropouts and the uploads in progress, so about 2,700 meters of imbalance would go unnoticed |
| A replica compares its commits with the others' | That shows an idle replica only once it is idle, and not which one |
| Move meters before the round key | It wastes no work, but at the end of the reference round every meter has its key |
| **The coordinator moves the end of the longer queue** | Chosen. It already polls every replica each 50 ms |

Only the first and the third need no new message. I argued these four, and built the last.

A move starts when the shorter queue is below 1,536 and the gap is 768 or more, so replicas that all have work exchange nothing. It takes a quarter of the gap every 250 ms, because earlier moves are not visible until their meters
have proved again. The answer names the target: a random choice would send half of the meters to the other busy replica. A replica moves a meter once, so one that cannot reach the target loses one timeout.

## Results

`TestReplicasOfUnequalSpeedFinishTogether` runs the real queue and rule in virtual time: 24,000 meters, and replicas that verify 2,000 and 1,000 a second. The ideal is 8 s, with 4,000 moves.

| Time until a moved meter queues again | Without moves, computed | With them | Moves |
|---|---|---|---|
| 0.2 s | 12 s | 8.7 s | 3,261 |
| 1 s | 12 s | 8.4 s | 3,613 |

On one machine, I released 9,000 uploads at once and lowered one replica's priority. Connections per meter rose from 1.20 to 1.37, and the median wait for a receipt fell from 2.4 to 0.6 s. The round took 54 s either way, in one run each, because
all processes shared four cores.

## Moves that only followed noise

Traces of two reference rounds on three servers showed 3,551 and 2,777 moves, nearly all in the first half and in all directions. Each replica still had thousands of parked or computing meters, so a short
queue did not mean that it would run out of work. A move costs a handshake and a proof. It now also needs the source to have one and a half times the target's connected meters.

## The end of a slow replica's queue

In a round in which the host withheld half of one survivor's time, that replica worked alone for the last 2 s: the smallest gap of 768 is 0.3 s of a fast replica's work, but 1.5 s of its own. The gap is now 128, a move takes a third of it,
and the source keeps the meters that it would admit within the 0.3 s that a move took in the traces.

| Rates per second; time of a move | Ideal, s | Before, s | After, s |
|---|---|---|---|
| 2,000 and 1,000; 0.2 s | 8 | 8.47 | 8.18 |
| The same; 1 s | 8 | 8.39 | 8.50 |
| 2,000 and 500; 0.2 s | 9.6 | 10.91 | 10.11 |

## Meters that miss the end of their replica

A killed process resets each connection whose request it has not read, about 2,500 of them within 0.3 s, and a reset is never sent again. In two traces, the network dropped those of 121 and 160 charged meters, which
then waited for their timeout of 4 s. They were the last to upload, and in a faster round they would miss it. A meter now sends one keep-alive probe when the answer to a step of its proof is 1 s late, and the machine answers that with another reset.
The request that queues is probed only after 2.25 s, when its interim response is overdue: most wait over a second, so an earlier probe would add about 5% to a replica's packets. A shorter timeout would make a busy replica's meters prove again elsewhere.

## Moving meters before their key

In two reference rounds on three servers of unequal speed, one survivor ran dry for over a second, and thousands of meters began their uploads 5 to 8 s after the kill. Ordering the meters by that time showed why: they were parked
on the slow replica behind its 6,000 active connections, still without a key. The rule saw only the upload queue, which was short there, because the same cores served keys and proofs. So the option that I had dismissed above was the right one.
The slow replica also paid for the key and the proof of every meter that it then gave away.

The rule now compares remaining times, which are a replica's connected meters over its peak rate, and takes requests for the key first. A move is limited by the target's measured rate instead of a constant, so a replica that meters cannot reach
gets 128 at a time. It takes the front of the parked queue: these requests are not authenticated, and a meter that returns would otherwise be moved again and again. Meters that ask for a long allowance stay, because they would
not be pending on their new connection.

| The model above, which has no keys | Ideal, s | Before, s | After, s |
|---|---|---|---|
| 2,000 and 1,000; 0.2 s | 8 | 8.18 | 8.10 |
| The same; 1 s | 8 | 8.50 | 8.64 |
| 2,000 and 500; 0.2 s | 9.6 | 10.11 | 9.73 |

In the next two rounds on three servers, both survivors were busy until the same half second. Those were other machines, with other changes too, and their speeds differed less. One machine of 32 cores could not show
the gain: the simulated meters bounded the upload phase, which took 32.8 s before and 32.6 s after, in one run each.

## Who is last

After 99.9% of the receipts came those of the scenario's 40 meters that repeat every request 20 times. A proof takes them 60 round trips, so one that fails over, gets its key late or is moved near the end finishes up to a second after the others.
A real meter with a slow processor is in the same position. The replica therefore measures each meter's proof, and moves a queued one only if its wait would be longer. I have not measured that on three servers.

A batch also waited 200 ms at the end of the uploads. It now waits one and a half times as long as it took to fill at the replica's recent peak rate, which is 63 ms at 3,000 a second. A slow link never shows such a rate, and keeps its few entries.
