# The round on three servers

**Problem.** With the proofs, the reference round took 74 s on three servers of 8 cores, and 300,000 meters never finished there. The goals were
20 s and 150 s. This entry has the measurements of the whole round; the linked entries have the decisions. [performance.md](../docs/performance.md) has the method.

## What each step gained

These are single runs of `reference.toml` on one set of machines, with a server killed for 10 s. Each build includes the ones above it. Runs of one
build differ by 2 to 3 s, so the small steps are within the noise.

| Build | Adds | Shards | Round, s | Check-in; key; uploads, s | Receipt wait p99, s | Server CPU, s |
|---|---|---|---|---|---|---|
| 80f7871 | | 4 | 62.5 | 8.4; 5.4; 46.5 | 26 | 527 |
| 2cacecb | The fixes, [range records](range-records.md) | 4 | Stopped after 93 | | | |
| b529017 | [Batch sums](batch-sums.md) | 4 | 45.5 | 12.2; 6.1; 26.4 | 15 | 377 |
| 828e22f | [Closing rules](closing-rules.md), [no snapshot of shares](coordinator-recovery.md) | 4 | 39.9 | 11.1; 5.5; 22.6 | 16 | 366 |
| 74c6aaf | [Return times](admission.md) | 4 | 37.7 | 7.2; 7.0; 22.8 | 16 | 352 |
| 8d9f521 | Shares during check-in | 4 | 37.1 | 13.7; 1.7; 20.9 | 12 | 343 |
| 7860dcf | The default schedule in the simulator; one shard | 1 | 35.9 | 11.0; 5.0; 19.5 | 7.2 | 346 |
| 09c0060 | Parked connections, [the uploads' window](upload-admission.md), seeded shares | 1 | 22.5 | 9.1; 0.5; 12.5 | 4.9 | 176 |
| 09c0060 | The same | 4 | 30.2 | 9.1; 0.5; 19.9 | 8.3 | 241 |
| af308b5 | A meter's bytes fall from 280 to 214 KB; two runs | 1 | 23.8, 25.0 | 9.9; 0.5; 13.0 in the first | 6.1, 3.8 | |

Three guesses were wrong.

- Shares during check-in gained nothing on fast links. Their 400 MB moved from key generation into check-in, and there competed with the bundles for the
  leader's network. They repay on household links, and they have since shrunk to 200 MB.
- One shard was at first no faster than four. Its replicas could hold only a third of their meters, and the rest polled with a handshake each. It won only with parked connections.
- A quarter fewer bytes did not shorten this round measurably, although the tunnel looked like its limit. The servers' cores are the limit during the uploads.

## Every run of the last builds

Commits 72b26fb and 21a02f9 follow 62bbac9. They add one hash per round, and [two closing rules](closing-rules.md#meters-that-no-server-sees) that hold a phase for at most 12 s.
One later commit only bounds the second of these rules. Each letter is a set of machines.

| Scenario | Commit | Machines | Round, s |
|---|---|---|---|
| `reference.toml` | 21a02f9 | B | 19.4, 21.0, 21.5 |
| | 72b26fb | B | 21.5, 21.6, 20.4 |
| | 62bbac9, alternating with the next two | B | 19.0, 20.9, 20.1 |
| | 80f7871 | B | 73.7, 87.8, 62.4. In the first and last, the kill came late, at 88% and 71% of the receipts, because the script watched a lagging follower |
| | fdedfc78a9dc | B | Stopped after 120 s, three times. On other machines, one run took 96 s |
| | The product code of 62bbac9 | A | 22.9, 22.1 |
| `fleet.toml` | 72b26fb | B | 153, 181, 138 |
| | The product code of 62bbac9 | B | 141 |
| | 21a02f9 | A | 225. Five sixths had checked in after 50 s, and the rest arrived at 700 a second until about 105 s. The cause was not established; it looks like one replica whose queue was spaced at a low rate |
| | 62bbac9 | D | 178 |
| | 62bbac9 | C | Stopped after 180 s, twice. One server was 80% busy while it served almost nothing, and had been the slowest in other work too |
| `million.toml` | 62bbac9 | C, D and six more | 181 |
| | 28ef685 | E | About 181, by its phases |
| `reference.toml --upload-rate inf` | 62bbac9 | D | 4,762, 4,405 and 5,464 receipts per second |
| `reference.toml` on one machine | 62bbac9 | Zen 3 | 38.8, 38.7, 37.8 on a quiet host; 54.7, 45.7, 67.1 on a busy one |
| | 1ec7edf, before [the short surge](admission.md#5-a-short-surge), against 80f7871 | Zen 3 | 55.6, 56.1, 54.0 against 86.2, 76.0, 76.7, on a busy host |
| `uneven.toml` on one machine | 62bbac9 | Zen 3 | 50.7 and 55.6; 50.6 and 64.6; 50.0 and 55.5 |
| | 8027516, with the same round | Zen 3 | 54.7 and 55.7; 51.2 and 56.2; 50.8 and 55.5 |
| `field.toml` | 21a02f9 | B | 193, 200, 199 |

## Simulated schedules

On 21a02f9, 100,005 seeded schedules ran through the real planner and the real key holder's decisions, with reboots, outages, lost shards and cheating dealers. None violated an
invariant, and 109,248 of their rounds released slots. They take about two CPU hours:

```sh
GOGC=400 go test ./internal/server/coordinator -run 'TestSimulation$' -seeds 100000 -timeout 0
```

## What remains

- The servers' cores limit the uploads. The largest parts of a shard's time are the proof, system calls, TLS handshakes and garbage collection.
- Meters do not leave a server that is slow but serving, so the slowest of three sets the time at 300,000.
- A follower that one failed link has cut off still reports its former meters as active. That held one round open for 9 s longer.
- The common key does not apply above about 100,000 meters a round.
