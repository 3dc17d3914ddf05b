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
