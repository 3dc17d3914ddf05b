# Carrying the count proofs to the verifiers

Each record now has the meter's counts under a second encryption, with a range proof ([counts.md](../docs/spec/counts.md)). A range entry grew
from 369 to 1,476 bytes, and its verification about fourfold. Two costs were at risk: what the verifiers download, and what a shard holds.

All rounds below ran on one 32-core machine that other jobs kept busy, so the same work took up to twice the CPU time from one run to the next.
Bytes are reliable, CPU time only between neighbouring runs, and round times not at all. *Mid* is `reference.toml` with 12,000 of 100,000 meters online.
The measured build was a draft with a faster table selection in `multiscalar`, so verification takes somewhat longer today.

## Where the proof travels

| Option | Outcome |
|---|---|
| A new field in the record and in the summary | Not built. Released logs, snapshots, ledgers and endorsed manifests contain both, so each would need a second decoder. |
| Only a hash in the record, and the proof with the ciphertext | Not built. It saves a meter 1.1 KB of 207, because a record is sent twice. It needs a second form of the record for the verifiers. |
| **Append it to the existing counts field** | Chosen. No stored format changes, and the policy selects the layout, as it does for ciphertexts. A meter moves 2.3 KB more. |

The shard verifies the proofs of a batch together, next to the header hashes, and bisects a failure. Before it accuses a meter it verifies the
record's signature again, so a fault of its own memory accuses nobody.

A verifier needs the count key, also if it starts after the seal. The key's route closes at the seal, which keeps late meters from spending budget,
so the first page carries the key. The verifier checks it against the certificate digest that it signs, and needs no confirmations.

## What the verifiers download

Verifiers [choose themselves](range-records.md#who-starts-early) by their expected rank, so a record is downloaded about 40 times.

| Mid, three runs each | Pages, MB | Copies of a record |
|---|---|---|
| No proofs (one run) | 156 | 37 |
| **Proofs** | 678, 678, 677 | 40 |
| Proofs, and one replica serves only the 22 verifiers that are furthest ahead | 437, 385, 376 | 22 to 26 |

The last design is not in the product. It saves bytes, but adds soft state and a slower failover: with one cut link of the coordinator, the attest phase took 2.0 s instead of 0.04.
Letting each verifier check a sample would be unsound, because one of the 18 may be the only honest one, and one record moves any count.

A meter's encryption takes 1.7 ms more, and a verifier needs about 0.11 ms per record instead of 0.03.

Ranges have 4,096 meters instead of 8,192, so a verifier downloads 6 MB instead of 12. That does not change the total bytes or the capture
probability, which counts every range that sortition can draw, and it doubles the attestations that a key holder verifies.
A fleet without fast links has no verifier that keeps up: 6 MB take 4 minutes at 200 kbit/s, where 3 MB took 2.

## A shard's memory

`go test ./internal/server/shard -run '^$' -bench LargeRoster/snapshot -v` builds the state of 300,000 records.

| | Heap, MiB | Snapshot, MiB |
|---|---|---|
| Without proofs | 146 | 111 |
| Proofs on the heap | 457 | 416 |
| **The newest 16 MiB on the heap, the others in an unlinked file** | 148 | 416 |

A snapshot is built in memory, and must hold the proofs, since the log before it is deleted. So a shard now takes one after 1 GiB of log instead of 256 MiB. By my
estimate, a round of 300,000 writes 750 MB, and its only snapshot is then the small one at its end. A replica that restarts replays more in exchange.
A snapshot is limited to 1 GiB, so a shard admits at most 400,000 meters. I did not run a round of that size.

The coordinator stores no record. A summary grew by 288 bytes. A real meter without a role had a peak of 20.6 MiB, and 20.8 before.
