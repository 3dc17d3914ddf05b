# One connection per meter, and what else a round's servers spent

## Problem

A profile of `reference.toml` on one busy machine gave the servers 316 s of CPU time, or 8.3 ms per receipt. A meter made 15.6 requests on 4.1 connections.
Other work shared the cores, so every figure here is a count, a CPU time from one run, or the result of a model in virtual time. Wall times were useless.

| Connections beyond the first, in 40,000 meters | Before | After |
|---|---|---|
| Deferred at the listener, at the first request | 88,017 | 21,530 |
| Closed as idle between the key and the record | 25,301, after 10 s | 18,093, after 60 s |
| All connections per meter | 4.1 | 2.1 |

What remained came from the starved machine: handshakes queued beyond their limit, and simulated meters waited over a minute for a core.

## Changes

| Change | What it gains alone |
|---|---|
| A range poll tests two bitmaps per meter instead of a map, verifies each vote once, and writes 56 KiB at a time instead of 4 | The handler's CPU time fell from 14.5 to 4.1 s, or by about 0.3 ms per meter |
| A checkpoint every 50 ms instead of 10, and an ID per key holder every 200 ms instead of 100 | The coordinator's fell from 52.7 to 45.5 s. The median wait for a receipt rose from 0.36 to 0.41 s. This cost follows the round's duration, not its meters |
| A new connection without room is parked instead of deferred, and so is one that has been idle for 2 s | The table above. Before, 6,000 active connections and a meter's training time of T seconds also limited a replica to 6,000 / min(T, 10) check-ins a second |
| Batches of 128 instead of 256 | In a model of a replica with eight cores, they are 95% busy instead of 66% |
| A meter that resends its ciphertext skips both upload queues, and returns after 0.25 s steps instead of 2 s if its connection is deferred | Argued, not measured under load: the uploads that a killed replica had not committed are about 2% of the reference round, so their second wait in the queue set the 99th percentile |

**Batches.** At most 512 uploads are between verification and commit, and one core checks a batch in about 0.4 ms per upload. With two batches of 256, the other cores waited for both.
A window of 1,024 also gave 97%, but a replica that verifies only 300 uploads a second then kept 2,370 of 9,000 waiting over 4 s after their last byte. Batches of 64 gave 94%, for twice the log.

**Parking.** `net/http` ends a connection at its idle timeout, and the connection's `Close` parks it instead. A deferred meter's connection stays active, because that is what
[keeps the upload queue short](admission.md#4-the-limit-at-300000-is-packets). Requests with a body resume first, so a meter in the middle of a proof does not wait behind the roster.

## Not built

**Six requests instead of eleven.** A meter fetches the task only once per task, so a later round has ten. Two more could go: the poll for the key could carry the key, and the record the first commitment.
Each costs a replica about 0.1 ms. But the key would lose its resumable download, or need both paths, and a meter would hold its prover's state while it is deferred.

**A larger transfer window.** 256 uploads may be between admission and their last byte. With meters 150 ms from that, a replica takes at most 1,700 a second. A window of 512 once
[overflowed the buffers](upload-admission.md#a-window-that-was-too-large), and only separate machines can show whether it still does.

## The wait for a receipt

1,500 meters released at 80 a second on four cores, with a fault at 40% of the receipts; one round each.

| Fault | Median, s | 99th percentile, s | Longest, s |
|---|---|---|---|
| None | 0.30 | 0.50 | 0.64 |
| The leaders of both groups are killed | 0.30 | 1.08 | 1.18 |
| The coordinator's leader is paused | 0.34 | 1.15 | 1.29 |
| Both leaders are paused | 0.32 | 0.95 | 2.63 |
