# The reference round on separate machines

## Questions

On one machine the simulated meters use four fifths of the processor time, and no packet crosses a network. Such a run cannot answer these:

1. With the new closing rules and the single commitment, what bounds the round on three servers of 8 cores: their processors, or waits?
2. How long does it take there against 7ec67bb, with the machine of the coordinator's leader killed at peak?

The smallest cluster that answers them has the three servers, and twelve load machines of 8 cores. The meters need about 600 s of processor
time, so fewer machines would bound a round of 15 s themselves. The scripts are in [tools/cluster](../tools/cluster).

After the first answers, connections were parked instead of closed. The same cluster then has to answer the second question, also with
silent dropouts and with 30 ms between three sites, and this one:

3. How long do `fleet.toml`, `sampled.toml` and `million.toml` take on three servers? One machine cannot simulate their meters fast enough.

Meters then began to spread their first connection, and an upload took a third fewer packets. Both changes aim at the packet limit of a real network, which
loopback lacks, so the same cluster has to answer:

4. Does a million finish now, which arrival rate do three servers absorb, and what bounds the reference round next?
5. What do a power cut of all servers at peak, and one slow server, cost there?

No CPU profile of those machines existed, and their kernels and tunnels do work that loopback does not. So the next question was:

6. Where do the servers and the load machines spend each half second of the reference round and of `fleet.toml`, and in which functions?
7. For what do the last meters of those rounds wait, request by request? Does the tunnel drop packets only because the servers' processes take its core?
8. What do the doubled arrival rate, an upload window that follows its queue, and huge pages gain there? The first two were tuned on models of the network.
9. With those changes, how long do the reference round and its variants, `fleet.toml`, `sampled.toml` and `million.toml` take? Does a million survive the arrival rate at which it once collapsed?
10. The uploads' closing rule, the backoff and the congestion detector changed after that. What are the final figures, in alternation with 7ec67bb, and with three sites?

## Runs

Every total was exact. The first three rows ran on one set of machines, and the others on a second.

| Commit | Scenario | Round, s | Check-in; uploads, s | Idle, s | Receipt p99, s | Server CPU, s |
|---|---|---|---|---|---|---|
| 3916932d | Reference | 26.5 | 8.1; 16.7 | 0.5 | 6.8 | 239 |
| 3916932d | Reference, no kill | 30.0 | 9.5; 19.0 | 0.6 | 1.8 | 222 |
| 3916932d | Fleet | 207 | 69; 134 | 5.0 | 3.5, at most 86 | 2,022 |
| 76a73017 | Reference | 20.8 | 6.5; 13.1 | 1.1 | 2.3 | 170 |
| 7ec67bb | Reference | 49.0 | 16.9; 30.5 | | 6.7 | 225 |
| ec4f6ed1 | Reference | 21.8 | 8.1; 12.4 | 2.9 | 2.3 | 166 |
| 7ec67bb | Reference | 45.1 | 16.2; 27.7 | | 5.1 | 215 |
| ec4f6ed1 | Reference | 20.5 | 5.2; 14.2 | 0.7 | 2.0 | 160 |
| 7ec67bb | Reference | 47.5 | 16.5; 29.0 | | 4.7 | 221 |
| ec4f6ed1 | Reference | 28.5 | 8.0; 18.8 | 3.6 | 3.0 | 173 |
| ec4f6ed1 | Silent dropouts | 28.5; 21.3; 22.0 | 9 to 10; 11 to 17 | 3.9; 3.9; 3.6 | 3.4; 1.9; 1.9 | 178; 151; 161 |
| ec4f6ed1 | Three sites | 23.7; 21.6; 23.6 | 5 to 7; 13 to 14 | 0.2; 0.2; 0.6 | 2.9; 2.1; 2.3 | 158; 154; 154 |
| ec4f6ed1 | Fleet | 156 | 52; 101 | 4.5 | 1.9, at most 24 | 1,519 |
| ec4f6ed1 | Sampled, three rounds | 29.9; 28.3; 24.6 | 9; 15 to 19 | 4.6; 4.5; 4.7 | 5.2; 2.4; 1.7 | 207; 206; 192 |

Three more sets of machines followed. The hosts of the second withheld 30 to 70% of the time of one server and of several load machines, so I replaced it after the million.

| Set | Commit | Scenario | Round, s | Check-in; uploads, s | Receipt p99, s | Server CPU, s | Receipt fraction |
|---|---|---|---|---|---|---|---|
| AVX2 only | fdb2bb86 | Reference | 21.7 | 5.8; 14.8 | 2.6 | 235 | 1.0 |
| AVX2 only | 711883fd | Million | Stopped after 540, at 408,000 receipts | 275 | | | |
| Starved | Draft of ad9c1068 | Million | 563.5 | 182; 376 | 3.6, at most 18 | 6,256 | 1.0 |
| Starved | ad9c1068 | Reference | 28.7; 30.9 | 6 to 9; 20 to 22 | 4.5; 6.6 | 224; 227 | 0.99; **0.95** |
| Starved | 6a929e2e | Reference | 32.7 | 11; 20 | 3.3 | 241 | **0.94** |
| Last | ad9c1068 | Reference | 21.9; 18.7; 24.8 | 5.1 to 5.8; 12 to 18 | 3.4; 2.4; 2.1 | 208; 173; 187 | 1.0 |
| Last | 6a929e2e | Reference | 25.2; 26.2 | 6.5 to 8; 16 to 18 | 3.1; 2.6 | 221; 216 | 1.0 |
| Last | 7ec67bb | Reference | 53.7; 51.3; 48.9 | 17; 30 to 35 | 2.0; 1.5; 2.5 | 292; 271; 281 | 1.0 |
| Last | ad9c1068 | Fleet | 164.6 | 52; 111 | 6.0, at most 13 | 1,704 | 1.0 |
| Last | ad9c1068 | Power cut of all servers | 26.8 | | 10.0 | 207 | 1.0 |
| Last | ad9c1068 | 10% loss at one server | 24.5 | 7.3; 15.1 | 2.7 | 191 | **0.95** |
| Last | ad9c1068 | Sampled, three rounds | 28.1; 26.2; the third was not awaited | | | |  |

The draft lacked a correction of the return time in a check-in of over two minutes.

Questions 6 to 10 took five more sets. Commits 39375743 and 258c1d64 precede the changes of [check-in](check-in-overload.md), [requests](request-cost.md), [the uploads' CPU time](upload-cpu.md) and the closing rules.
In the last two sets I replaced the three machines whose hosts had withheld over 30% of their time in the first run. That run is listed too.

| Set | Commit | Scenario | Round, s | Check-in; uploads, s | Receipt p99, s | Server CPU, s |
|---|---|---|---|---|---|---|
| Zen 4, one starved server | 39375743 | Reference | 24.3 (profiled); 22.1 | 8.0 and 5.1; 15 to 16 | 4.1; 3.9 | 185; 183 |
| | | 10% loss at one server | 18.2 | 5.7; 11.1 | 2.8 | 166 |
| | | Fleet, profiled | 183 | 52; 129 | 3.8, at most 14 | 1,596 |
| Zen 5 | 258c1d64 | Reference | 16.6; 16.5 | 5.1; 10.6 | 2.5; 2.5 | 155; 147 |
| | | The same at nice 10 | 16.1; 23.5, with a starved server | 5.1; 10 and 17 | 2.4; 4.8 | 143; 170 |
| | | Fleet at nice 10 | 138 | 53; 84 | 2.6, at most 11 | 1,284 |
| Zen 3, one starved load machine | 39375743 | Reference | 31.7 | 8.4; 22.2 | 2.8 | 249 |
| | 4d273515 | Reference | 35.5; 29.9 | 7 to 8; 22 to 27 | 1.8; 2.0 | 254; 221 |
| | | With a fixed window of 512 | 26.1; 33.1 | 5 to 6; 20 to 26 | 2.3; 2.4 | 206; 236 |
| | | With huge pages | 29.6; 29.5 | 6; 22 to 23 | 1.6; 1.7 | 219; 217 |
| | | Fleet | 178 | 42; 134 | 2.4, at most 5.8 | 1,911 |
| Zen 4 | a6c65540 | Reference, before and after the replacement | 22.0; 17.1 | 6.4 and 4.5; 14.1 and 11.5 | 2.1; 2.4 | 172; 150 |
| | | Fleet | 123 | 26; 95 | 3.5, at most 8.4 | 1,345 |
| | | Million | 363 | 87; 272 | 2.2, at most 6.8 | 4,468 |
| | | Sampled, three rounds | 24.5; 22.7; 22.1 | 8.8; 12 to 15 | 2.5; 1.4; 1.4 | 196; 191; 188 |
| Zen 5 | 5996f5c7 | Reference, before the replacement | 17.5 | 4.8; 11.8 | 2.1 | 138 |
| | 7ec67bb | Reference | 50.8; 46.1; 48.3 | 17; 28 to 32 | 5.5; 3.6; 3.5 | 231; 213; 207 |
| | c27f703d | Reference, alternating with those | 16.6; 14.6; 16.0 | 4.5 to 4.8; 9 to 11 | 1.9; 2.3; 2.4 | 122; 124; 130 |
| | | Silent dropouts | 17.7; 17.6; 18.6 | 8.4; 8 to 9 | 1.9; 1.9; 2.1 | 121; 119; 128 |
| | | Three sites | 18.3; 20.6; 19.0 | 4.9; 10 to 12 | 2.2; 2.7; 2.8 | 128; 135; 131 |
| | | 10% loss at one server | 16.8 | 4.9; 9.8 | 2.1 | 126 |
| | | Sampled, three rounds | 18.3; 18.2; 18.0 | 8.6; 9 | 2.1; 1.5; 1.2 | 134; 143; 137 |
| | | Fleet | 88.8; 97.7; 103.1 | 25; 62 to 76 | 1.7 to 2.4, at most 7.1 | 896; 997; 1,030 |
| | | Million | 299.0 | 87; 209 | 2.2, at most 5.8 | 3,373 |

The receipt fraction was at least 0.993 except in two Zen 3 runs, at 0.992 and 0.987, which [changed the closing rule](closing-on-evidence.md). On c27f703d it was at least 0.999.

## Answers

1. Processors and packets bound the round. At 3916932d the servers were 80 to 90% busy during the uploads, of which the host stole 10 to 20 points and the
   tunnel took about a third. The load machines were as busy in the first half. Check-in was busy for 4 to 5 s, and then waited 3 to 4 s for lost packets.
2. The median fell from 47.5 to 21.8 s. The gain of parked connections alone is unknown, because the two sets of machines differ.
3. The million failed. After 343 s, 752 meters had checked in. Each server's tunnel process used a whole core, its kernel had sent over four million
   SYN cookies, and the servers' own processes used about 1.3 of 8 cores. A server can defer a meter only after a TLS handshake, and almost none completed.
   The next step is for meters to spread their first connection over a time that follows from the task's roster size.
4. A million finish at 6,000 arrivals a second, which used 55% of each tunnel. At 12,000, on slower machines, check-in [collapsed](spread-arrivals.md) for two minutes and then closed at its minimum of 800,000.
   The reference round's check-in no longer loses packets. Against 6a929e2e on the same machines, the round and the servers' CPU time each fell by about 15%; the single changes were not timed apart.
   The servers' cores still bound the uploads, at 80 to 90% busy, and the tunnel takes most of one core. An arrival rate that adapts to the servers would be next: it is a third of the fleet's round.
5. The power cut cost about 5 s, which was its length. The lossy server cost little time, but no replica was degraded within the round, and 5% of the eligible meters got no receipt. The [cause](bugs/uploads-closed-on-returning-meters.md) was found later.

## What failed

- Four runs never started, because the previous run's killed server restarted in the background during the next bootstrap. `run-round` now waits for that restart.
- On the starved set, a replica whose host withheld 40% of its time was degraded for its link to the meters, at the very end of one round.
- The variable for CPU profiles gave none with `blindcohort server`, so the profiles come from a build that starts the profiler itself.
