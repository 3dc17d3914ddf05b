# A whole fleet on separate machines

**Problem.** One round of 300,000 meters in 180 s on 12 servers of 8 cores, with a server lost at peak.

**Machines.** Virtual machines with AMD EPYC processors (family 26, AVX-512) and 4 GiB per core. Their network runs through
tunnels that use their own cores. One TCP stream gets 40 to 70 MB/s between some pairs, and 120 to 260 MB/s between others.
A busy server sent at most about 270 MB/s, and its tunnel then dropped packets. Meters ran on 16 further machines of 8 cores.

**Roofline.** A leader sends each 159 KB upload 1.33 times, a follower 0.33 times, and each meter downloads about 100 KB. That is
about 125 GB in all: 40 s at 12 times 250 MB/s, and about 70 s if one machine of each three leads all their shards, as it often did.

## Every run of `fleet.toml`

The lost machine loses power at about half of the receipts, for 30 s. *Silent* means that it is also cut off, so no reset arrives.

| Run | Build | Shards | Loss | Round, s | Receipts/s | Receipt p99, s | Server CPU, s | Largest process, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8b5e290 | 16 | Yes | 258 | 1,952 | 116 | 5,465 | 1,056 |
| 2 | The same, 12,000 connections, profiled | 16 | No | 171 | 2,451 | 87 | 4,042 | 1,192 |
| 3 | 9247c5d, first fix | 24 | Yes | 137 | 3,575 | 46 | 3,693 | 909 |
| 4 | The same | 24 | Silent | Over 200 | | | | |
| 5 | 9c6ca24, second fix | 24 | Yes | 116 | 4,453 | 34 | 3,250 | 914 |
| 6 | The same | 24 | Silent | 120 | 3,971 | 48 | 3,153 | 908 |
| 7 | The same | 24 | Yes, with a coordinator replica | 133 | 4,411 | 39 | 3,079 | 908 |
| 8 | With both changes of [machine-faults.md](machine-faults.md); other machines | 24 | Yes | 95 | 5,668 | 20 | 2,603 | 909 |

Every finished run had 8 exact totals. I erased the servers of run 4 by mistake when it had 283,189 receipts. Its meters went on
running beside run 5, and its report compared them with the totals of run 5, so that report is void.

Run 5 took 21.3 s for check-in, 3.4 s for the key, 82.7 s for uploads, 8.3 s for attestations and 0.6 s for the rest. The
coordinator used under 4% of the servers' CPU time. Serving bundles and tasks took 0.6% of a shard's. At this roster size an upload
has 159 KB and a meter moves 262 KB, both above their goals. Server CPU is 10 to 11 ms per meter, four times the goal.

## What limited it

1. **A lagging follower multiplied the leader's traffic.** Run 1 was slow with half of the cores idle. A shard had 42,372 log entries
   for about 36,000 commands, and its leader sent each follower twice the expected bytes. A follower more than 5 s behind forwarded
   its commands again. Each duplicate or canceled command then made it reject an append, and the leader resent everything in flight.
   The timeout is now 60 s while the log grows, and an upload's proposal outlives its connection. The duplicates were gone in run 3.
   That run also changed the shard count, so the gain of the fix alone is not known.
2. **Waiting meters cost more than uploading ones.** Status 102 went to every queued record every 0.4 s, which took 13% of a shard's
   CPU time. At 2 s, and with nothing else changed on purpose, 137 s became 116 s and over 200 s became 120 s.
3. **Connections.** With 16 shards a replica has 6,250 meters, and holds 4,500. The rest reconnect to poll. A higher limit broke the
   1 GiB goal (run 2), so I used more shards. `plan` now assumes 12,500 meters per shard instead of 60,000.
4. **Deals sent twice.** A key holder moved 20 to 21.6 MB in four rounds, one deal too many. The likely cause: 26 deals exceed the
   128 MiB that the log admits, and the refusal came after the transfer. The coordinator now holds the deal. In 12 later rounds the
   maximum was 12.8 MB.

Still open: nothing spreads leaders over machines, and the last meters wait on whichever follower has the slowest link.

## Capacity

`--upload-rate inf`, 6,000 meters per shard, each replica alone on 2 cores. The first three rows ran at once, on different machines.

| Shards | Receipts/s in three rounds | Median over one shard's |
| --- | --- | --- |
| 1 | 659, 575, 620 | 1 |
| 2 | 598, 567, 659 | 1.0 |
| 4 | 1,561, 1,452, 1,421 | 2.3 |
| 8 | 3,006, 2,752, 3,130 | 4.8 |

The goal of 6.4 is missed. One shard with 12,000 meters gave 394, and on 8-core machines 411, 429 and 473. I had guessed that CPU
was the limit, but those cores were mostly idle: 60 MB/s between two replicas carries about 450 uploads a second. Shards have equal
cores and unequal links, and the slowest sets the rate. `plan` now assumes 350 per shard instead of 1,500.

Receipt wait in seconds at half of the capacity, one round each. The fault starts at half of the receipts and lasts 8 s.

| Leader of one shard | 8 shards at 1,500/s: p99, maximum | 1 shard at 215/s: p99, maximum | p99 from the first record |
| --- | --- | --- | --- |
| Healthy | 0.082, 0.18 | 0.058, 0.07 | 0.09, 0.06 |
| Killed | 0.087, 0.23 | 0.18, 0.47 | 0.13, 0.20 |
| Paused | 0.38, 2.3 | 1.18, 2.0 | 4.5, 4.6 |

A meter that sends its record to a paused replica waits out the 4 s timeout, which only the last column shows.

## A million meters

One attempt on the 24 shards, without a fault, stopped after 8 minutes with 646,624 receipts at about 5,000 a second. No total was
checked. Check-in breaks first: it took about 330 s. A replica had 13,900 meters, two thirds of which reconnected to poll, and a
server's tunnel process saturated a core. The simulator's status requests timed out for up to a minute.
