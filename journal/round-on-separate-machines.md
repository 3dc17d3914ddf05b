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

## Answers

1. Processors and packets bound the round. At 3916932d the servers were 80 to 90% busy during the uploads, of which the host stole 10 to 20 points and the
   tunnel took about a third. The load machines were as busy in the first half. Check-in was busy for 4 to 5 s, and then waited 3 to 4 s for lost packets.
2. The median fell from 47.5 to 21.8 s. The gain of parked connections alone is unknown, because the two sets of machines differ.
3. The million failed. After 343 s, 752 meters had checked in. Each server's tunnel process used a whole core, its kernel had sent over four million
   SYN cookies, and the servers' own processes used about 1.3 of 8 cores. A server can defer a meter only after a TLS handshake, and almost none completed.
   The next step is for meters to spread their first connection over a time that follows from the task's roster size.

## What failed

- Four runs never started, because the previous run's killed server restarted in the background during the next bootstrap. `run-round` now waits for that restart.
- The variable for CPU profiles gave none with `blindcohort server`, so there is no profile from these machines.
