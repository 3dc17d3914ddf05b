# The shard's work per meter

## Problem

After [batch sums](batch-sums.md), a shard's three replicas used 5.5 ms per meter: 1.4 for the proof, 0.65 for signatures, 0.6 in system calls,
0.4 for SHA-256 and 0.4 for TLS. These are CPU profiles of 10,000 meters in one shard, on a loaded machine. A whole fleet in one shard also made
every pass over the roster expensive.

## Changes

Each gain is the difference of that function's time in two profiles, one run each. The first three together took the shard from 5.5 to 4.8 ms.

| Change | Before, ms per meter | After |
| --- | --- | --- |
| Check-ins within 50 ms share one signature check and one log entry (the handler's time) | 0.18 | 0.07 |
| A record's signature is remembered from its first request to the commitment | 0.26 | 0.12 |
| The proof's verifier already hashes the ciphertext, so the handler does so only after a failure | Three hashes of 0.14 | Two |
| The four signatures of an upload join those of the next 10 ms (`BenchmarkSignatureChecks`, per signature) | 0.079 | 0.052 in a batch of 4, 0.019 of 16, 0.013 of 48 |

`BenchmarkLargeRoster` times what holds the state's lock at 300,000 meters:

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| A checkpoint, up to 100 times a second | 19.6 ms | 0.08 ms | The bitmap and the roster's encoding are updated in `Apply` |
| The roster's digests, on the round's critical path | 1,858 ms | 214 ms | One pass assigns the ranges; there had been one for each of 38 |
| Archiving a round | 104 ms | 120 ms | None |
| A snapshot of 100 MiB | 436 ms | 476 ms | None. It happens once per 256 MiB of log |

That state takes 154 MiB, so the memory limit's share for it rose from 300 to 400 MiB. A replica also frees an attempt when its upload is committed.

## Not done

The remaining hash after summing could replace the verifier's. A mismatch could then not be told from a memory fault, and any sender could
make a batch be summed twice.
