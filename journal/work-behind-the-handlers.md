# The servers' work behind their handlers

## Problem

A receipt cost 4.4 ms of server CPU time with 40,000 meters and 5.3 ms with 300,000, and the larger round left more than half of the cores idle. The suspects were
Raft, the coordinator, the range downloads and anything that grows with the roster. All figures are from a busy shared machine, so they are counts and CPU times
of single runs. Rounds are `reference.toml` with 6,000 meters and no server kill, on four cores.

## What grew with the roster

`BenchmarkLargeRoster` has a million meters in one shard. Each of these operations holds the state's read lock. A waiting `Apply` then blocks every other reader.

| Operation | Before | After | Change |
|---|---|---|---|
| A status poll with 250,000 deferred meters, every 50 ms | 191 ms | 1.9 ms | A slice with roster indexes and return times replaces two map lookups and two pointers per meter |
| A checkpoint during check-in, every 50 ms | 7.6 ms | 0.15 ms | The hash keeps its state after every 1,024 meter IDs |
| A range page whose counts are in the file | 1.3 ms | 0.23 ms | Each write is sorted by range, and adjacent counts take one read |

The first row probably explains the idle cores: the longer the queue of deferred meters, the less of the time a replica could apply its log.

Two more were found by reading, and have tests but no measurement at that size:

- Every attested range ended the polls of all verifiers and key holders, which is up to 256 times 25,000 responses. It now ends those of its range.
- A million meters have 23,000 verifiers, and each held a request on the coordinator. A replica refuses to hold any above 4,500 connections, the key holders'
  checkpoint requests included, so receipts would have stalled. Only 27 per range now do.

The roster's digests (0.5 s) and the archive (0.35 s) run once or twice per round, and stay. A collection marks the roster in 60 ms; a roster without
pointers would save an estimated 0.05 ms per meter, and was not built.

## Verifiers

A range needs 18 verifiers. Each knew only its expected rank, so 32 had to start early, and their downloads were a sixth of a round's bytes. They now register with the
coordinator after their own uploads, and the first 21 start. Dropouts and slow links exclude themselves that way.

| | Random ranks | Registered |
|---|---|---|
| The verifiers' CPU time for pages, s | 6.2 | 4.8 |
| The shard's CPU time for pages, s | 0.37 | 0.28 |

A quota in each shard replica's memory would need no log entry. It was not built: a restarted replica would admit its quota again, and with one dead replica no range would have 18.
Stolen keys can take ranks and stay silent. Each then delays its range by about 0.25 s, and 17 of them by about 4 s.

## Changes to the cost per meter and per second

| Change | Gain alone |
|---|---|
| A CRC-32 from before the proof's verification replaces the ciphertext's second SHA-256 | That hash took 0.085 ms per upload |
| Hashes and responses use a pooled buffer, which also fills a TLS record | Growing those buffers was 14% of the bytes that a shard allocated |
| A vector of floats is encoded in one pass | The digests of the coordinator's models took 0.5 s per round, all of it between phases |
| A replica answers its key holders on a grid of 200 ms, so their acknowledgments share an entry | The coordinator's log writers took 0.8 s instead of 1.8. The median wait for a receipt fell from 0.35 to 0.33 s |
| Dealers' shares are not copied before they are split | 0.36 s per round |

The last four together took the coordinator from 17.7 s in a round of 47 s to 12.5 s in one of 41 s.

## The transfer window

`TestWindowsKeepEightCoresBusy` models a replica in virtual time. The figures are its cores' utilization, with commits of 70 ms.

| Window; timeout | 30 ms from admission to the last byte | 120 ms | 200 ms | Late receipts at 300 uploads a second |
|---|---|---|---|---|
| 256; 0.5 s | 91% | 56% | 34% | None |
| 512; 0.5 s | 91% | 89% | 67% | 1,275 of 9,000 |
| **512; 1 s** | 91% | 89% | 67% | None |

With a round trip of 30 ms and packets of 1,500 bytes, slow start takes four round trips. A window of 512 had [failed before](upload-admission.md#a-window-that-was-too-large) because its timeout
admitted 1,024 slow transfers a second. Doubling both keeps that rate at 512. A commit window of 640 gave 97%, and more late receipts.

At first, the model delivered the last bytes of a whole window at one virtual instant. The order of goroutines then decided which admissions found room in the commit window:
with commits of 50 ms and 120 ms of transit, 207 runs under the race detector gave 91.3% to 96.3%, and one other run fell below 90%. Now they arrive 1 ns apart, and every run gives 94.3%.
No spacing from 1 ns to 80 µs gives less than 94.2% at transit times of 0, 60, 100, 110, 120 and 130 ms.

## Wrong guesses, and what was not built

- **Raft's packets do not matter.** Counted by port in a round of 40,000, meters sent and received 2.45 million packets, the shard's peers 105,000, and the coordinator 366,000 in 133 s. The last two follow
  the round's duration, at about 3,500 a second, which is 3% of what a round of 15 s moves. Coalescing acknowledgments further would gain about 1%.
- **The dealers' shares stay in the log.** They now cost an estimated 4 s of CPU time, and 400 MB of a round's 9.4 GB. [The argument](degraded-replicas.md#the-dealers-shares-stay-in-the-log) against
  one copy still holds: after the meters are charged, a restart would leave the late members without a key share.
- **A key holder's 13.2 MB are unchanged.** That is a spare dealer, which sends 9.1 MB and receives 4.1. Members 0 to 18 receive 1.9 MB. Seeding other members in each deal would save three dealers 1.9 MB
  on their faster direction. The upload needs a smaller modulus, and so another deal proof.
- **A batch is still summed twice and subtracted once,** for 0.12 ms per upload. Only the second sum covers the headers, where a memory fault would cost the round.
