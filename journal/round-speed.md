# Making the round fast

## Problem

The [baseline](baseline.md) took 45 to 63 s for the reference round, against a goal of 30. Its receipt
waits were worse than its CPU use explained (99th percentile 3 to 14 s), and on a machine that other jobs
overloaded it degraded far more than in proportion: 77 to 132 s, with receipts after 40 to 60 s.

## What the profiles showed

All figures are CPU seconds per reference round, on an overloaded Zen 5 machine with IFMA.

| Shards, summed | Before | After | Cause |
|---|---|---|---|
| TLS handshakes | 36 | 11 | About 96,000 handshakes for 40,000 meters |
| Verifying records | 16 | 4 | Each record was verified about four times |
| Hashing and checking ciphertexts | 23 | 7 | Most were received two or three times |
| Scanning for idle transfers | 7 | 0 | Every refusal scanned 2,300 buffers |
| Garbage collection | 18 | 4 | A small live heap with large short-lived buffers |
| Scheduler | 24 | 11 | 23 processes with 32 threads each |
| **Total** | **313** | **150** | |

The first four rows are one feedback loop. Each replica accepted 2,300 uploads at once, so receipts took
seconds. A meter took 1.5 s of silence for a dead replica, and sent all 143 KB to the next one, which made
receipts slower still.

## Changes

| Change | Gain |
|---|---|
| Interim responses every 0.4 s while a request waits; 4 s timeouts for all but the ciphertext; at most 128 uploads between admission and commit | Made together, because neither works alone: the window without signals makes meters time out in the queue, and signals without the window leave the queue in memory. Under equal overload the 99th percentile fell from 40 s to 1.4 s, and server CPU from 404 to 198 s. That step also included the next two rows, which were not timed separately. |
| `GOGC=300` in servers; a fifth of the cores per server in a local cluster | The garbage collection and scheduler rows above |
| Meters write an upload in one system call | 30 to 16 CPU seconds in the meters' writes, part of which is the repeats |
| Replication writes a command in one system call | 0.18 ms per upload in [its own benchmark](replication.md). In the round it is lost in the noise: 48.8 s (45.1 to 49.6) against 54.5 s (44.8 to 62.7). |
| Header hash and NTT for AVX2 | On Zen 3: hash 10.0 to 3.1 ms, encryption 2.2 to 1.5 ms, and check-in 29 to 12.4 s. Nothing on IFMA machines. |
| One term per key in batched signature checks | A verifier's range, 465 to 400 ms |
| More dealers only when no deal has arrived for 1.5 s; a deal is sent only after the server invites it | Nothing on an idle machine. Under overload the old timer asked all 100 members, the phase took 7 to 14 s instead of 1 to 3, and a coordinator passed 1 GiB. |

Together, in alternating runs on an idle 32-core Zen 3 machine: 49.5 s (46.9 to 56.2) became 29.8 s (29.7
to 32.6), and server CPU 418 became 248 s.

## Tried and not kept

- **Fewer log compactions.** The second half of the upload phase waits for the disk: 1.2 GB/s, where plain
  writes reach 3.2. Deleting segments on a file system that discards freed blocks is part of it. With a
  snapshot every 2 GiB instead of 256 MiB the round took 21.4 s instead of 23.8 (one run), at 1.8 GB/s. That
  is eight times the disk space and restart time for a tenth of the round, and only when twelve replicas
  share one disk, which no real deployment does.
- **Reusing segment files** would avoid the discards, but a reused file holds old records with valid
  checksums. It needs a salt in every record, and was not built.
- **Coalescing the servers' responses** would save an estimated 0.2 ms per meter. Each connection that is
  blocked on a slow link would hold a 64 KB buffer, 384 MB at the connection limit. Not built.
- **Answering "pending" after a second** instead of sending interim responses needs no new mechanism, but
  the meter's backoff then adds up to 1.5 s to a receipt during a failover.

## Wrong guesses

- Key holders seemed to move 60 MB, and repeated deals were blamed. The invitation was built for that. The
  real cause was the scenario: 40 meters send every request 20 times, and now and then one is a key holder.
- `nice -n -20` was expected to isolate a benchmark from other jobs. It did nothing, because they were in
  other scheduling groups.
- The first benchmark machine lacked IFMA, which nobody had noticed because the development machine has
  it. Half of the round there was the portable header hash.

## What is left

Server CPU is about twice its goal of 2.5 ms per meter. The profile is flat: a quarter is system calls,
and no other entry is above 6%. Each meter causes about 1 MB of TLS traffic inside the servers, counting
both ends of replication, and three durable copies. The goal's floors were measured one at a time on idle
cores, whereas the round runs on hyperthreads that the meters keep busy.

## The learned scenario's limit

`learned.toml` first required the private group models to close half of the gap between a noise-free shared
model and noise-free true groups. That number was a guess, and the first run missed it: 0.25. The limit was
lowered to 0, which was wrong, and [has been restored](bugs/gap-closure.md). The measurement is in
[performance.md](../docs/performance.md).
