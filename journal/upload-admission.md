# Admitting uploads

## Problem

An upload should wait before it is sent, where it costs the replica nothing. A window of 128 uploads did that for a burst, but a meter
that had waited 10 s got 429 and retried at random, and all waiting meters held connections.

## Method

`TestThroughputIsFlatAtTenTimesTheCapacity` runs the real admission code in virtual time, against a model of eight cores with 30 s of
work. The runs on real machines are `reference.toml` without a fault, on three servers of 8 cores with one shard, and twelve load machines.

## Return times

When 2,048 requests wait, a new upload's record gets a return time. A meter has one at a time: if each request took another, a few stolen
keys could push every honest meter's return 20 s ahead.

| Capacity per second; offered load | Time for 30 s of work | Deferrals per meter | Mean time in the queue |
| --- | --- | --- | --- |
| 300; 1x | 30.1 s | 0 | 0 s |
| 300; 10x | 30.1 s | 1.10 | 5.3 s |
| 1,500; 10x | 30.1 s | 1.20 | 1.3 s |

## Slow links

An upload holds its buffer for the whole transfer. With 15% of the transfers taking 15 s, the 1,600 buffers filled, and fast meters were
deferred although the cores were idle. Twice as many transfers may now overflow to the file that already held those of stolen keys. In the model,
that alone took the time from 82 to 42 s, the last 15 s being one slow transfer.

## A window that was too large

For batch sums I first raised the window to 512, and let an upload leave it after its verification. A transfer also leaves it after 0.5 s, on the
assumption that its link is slow. On a busy replica every transfer took that long, so 1,024 were admitted each second whatever the replica
completed. They filled all buffers, which held the heap at its limit, and the collector then took a sixth of the CPU. The model had not
shown it, because its transfers took no time; it now has a case in which they take 1 s.

Two changes followed, and were measured together with the [batched signatures](shard-cpu.md) and a memory limit that was 100 MiB higher:

- A second window holds the 512 uploads between verification and commit. No upload is admitted while others wait for it. The first is now 256.
- A verification yields once after it gets its core. Go runs the goroutine that a channel wakes on the waker's processor, and a processor with
  local work looks at the global queue only every 61st time. Whatever the network wakes, Raft included, waits in that queue. I inferred this from
  status requests that timed out, and did not measure it alone.

| One run each | Before | After |
| --- | --- | --- |
| Upload phase | 20 to 21 s | 13.0 s |
| Receipt wait, 99th percentile | 7 to 15 s in three runs | 2.2 s |
| From the record to the receipt, 99th percentile | | 7.1 s |
| Receipts per second | About 3,000 | 3,790, and 4,400 to 5,400 in the last four seconds |
| Live upload buffers | 304 MB | 148 MB |
| Server CPU per meter | 8.7 ms | 6.1 ms |

Other parts of the servers also changed between those two commits. Of the shard's 5.6 ms per meter, the proof takes 1.2 and TLS handshakes 1.1.

## A window that follows the queue

Traces of the reference round on three servers showed what the fixed windows cost. Together they held 1,024 uploads per replica, so the ciphertext's request took 1.0 s, and the killed replica took 2,100 requests with it. The 82 MB of a full window
overflowed the network's queue: the load machines retransmitted 3,000 to 8,000 segments a second, and up to 240 uploads on live replicas timed out after 1.6 s. A replica at half speed was even degraded for its link. Yet 512 are
needed for meters that are 200 ms away, and the commit window was too small: both survivors verified nothing for 0.55 s of the election.

The first window now lasts until the end of the verification, and its size follows the tenth percentile of the time from the admission to that end. The commit window then no longer bounds the wait for a core, and holds 1,024.
An upload that has left the window for its slow link counts again from its last byte; without that, 529 of 9,000 waited over 4 s on a replica that verifies 300 a second.

`TestWindowKeepsTheQueueShortAndTheReplicaBusy` runs the real window in virtual time, against a queue that serves 2,500 uploads a second. The fixed window's times are computed.

| Transit times | Fraction of the fixed window's rate | Median time in the queue, ms | With the fixed window, ms |
|---|---|---|---|
| Log-normal, median 20 ms | 1.00 | 34 | 180 |
| The same, at 700 a second | 1.00 | 102 | 705 |
| Log-normal, median 120 ms | 1.00 | 28 | 52 |
| A third 10 ms, the others 130 ms | 1.00 | 44 | 115 |
| 85% 10 ms, the others 1 s | 1.00 | 40 | 46 |
| 10% 10 ms, the others 150 ms | 0.82 | 27 | 69 |
| 10 ms, and after 5,000 uploads 150 ms | 0.82 | 55 | 55 |

The last two are the cost, in a run of 8 s: a delay that rises for another reason looks like a queue until the window has reached its smallest size. A smallest size of 32 and a target of 20 ms gave 0.52 and 0.73 there, and 64 and 40 ms
left 156 ms in the slow replica's queue. A short queue matters more than it seems, because a receipt follows over a dozen messages of Raft and of the key holders, and each waits in it.

I also ran `reference.toml` once per setting behind one real queue of 60 MB at 2 Gbit/s (`tc tbf`), which all three replicas shared. That is the worst case, since their three smallest windows together fill it. Both kept the link full.

| Smallest size; target | Dropped packets | Wait for a receipt, median and 99th percentile, s |
|---|---|---|
| 64; 40 ms | 6,352 | 4.9; 10.7 |
| 32; 15 ms | 1,213 | 3.4; 6.8 |

On three servers with AVX2, the window settled at 80 to 220 while meters queued, and the shard used its usual 5 cores. The 99th percentile of the wait for a receipt was 1.6 to 2.0 s in four reference rounds, and 2.3 and 2.4 s in two
with the size fixed at 512. One starved load machine bounded all of them, so they show nothing about the round's time.

I argued against three alternatives. The backlog of the verifier does not show a queue in the network. The mean delay follows a few slow meters. The kernel's round-trip time is smoothed over the connection's earlier requests.
