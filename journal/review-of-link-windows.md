# Review of the link's windows and the upload probe

An independent tester read the windows, the parking at the active limit, the upload probe and the answer to a stalled body. Each case below is one round of real servers and 600 simulated meters,
half of them on 100 or 200 kbit/s, on five cores of a busy machine. The times are those of the upload phase.

| Case | Before the windows | With them | With their minimum rate |
|---|---|---|---|
| Sites 20 ms apart, 5 ms of jitter, 2% loss | 9 s | 11 s | |
| The same with 10 ms of jitter and 5% loss | 16 s | **53 s** | 20 s |
| The same with 70 ms of jitter and no loss | 16 s | **No result in 99 s** | 22 s |
| Five replicas, and the site of the shard's leader is silent | | 13 s | |
| Sites 20 to 80 ms apart, and that site is silent | | | 12 s |
| All servers are stopped for 150 of every 250 ms | | | 11 s |
| The simulator of 39375743 | | | 10 s |
| 2% dropouts; the same with 200 unsigned clients that repeat or trickle probes | | | 10.5; 10.5 s |

The two bold cases are [one bug](bugs/jitter-stalled-slow-meters.md). Every other round with the windows gave a receipt to each meter that had not dropped out. A probe above 8 KiB got 413, and one after the seal 410.

The new package tests passed 15 times under `-race` beside running rounds. The parking and the stalled body were checked only by reading and by those tests.
