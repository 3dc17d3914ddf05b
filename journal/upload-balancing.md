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
