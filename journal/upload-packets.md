# The packets and requests of an upload

## Problem

On [three servers](round-on-separate-machines.md), the uploads took 12 to 19 s of a round of 21.8. A third of the servers' busy time went to the network, whose cost there is per packet.

## Method

I captured the packet headers of 5,000 meters of `reference.toml` on a loopback interface with an MTU of 60,000, as on those machines. The machine was shared, so only counts are reliable.
A meter's connection had 47 to 49 packets, of which 19 to 20 were bare acknowledgments. The shard made 52 reads and 19 writes per receipt, its peers and verifiers included.

| Step, in typical traces | Packets before | After | Change |
|---|---|---|---|
| Poll for the upload phase | 4 | 0 | The request for the key is held instead |
| Round key | 3 to 4 | 3 to 4 | |
| Record | 3 | 0 | The key's response has the replica's nonce |
| Three steps of the proof | 6 to 7 | 6 to 7 | |
| Ciphertext and proof, 145 KB | 9 | 5 | The header shares the body's write: 1. A receive window of 208 KiB: 3 |
| Signals during a wait of 1.15 s, computed | 4 | 2 | One schedule of 0.6 s instead of two of 0.4 s |
| Receipt and close | 4 to 5 | 2 | A reset instead of three packets |
| **Sum** | **33** or more | **20** | |

The mean of a whole connection fell from 48.5 and 46.8 packets in two runs to 44.3 with the single write and the reset alone, and to 31.9 with all changes. That last run also had one request and about two acknowledgments fewer before the check-in.
Its shard made 43 reads and 16 writes per receipt. An ordinary meter now makes eight requests on one connection.

**The receive window.** Linux sends no segment above half of the largest window that it has seen, which was 87 KB, and the receiver sent a window update after most reads. Between two bare sockets, the
transfer took 8 packets, 6 with one large read, and 5 with `SO_RCVBUF` of 128 KiB or more. The congestion control made no difference. The coordinator keeps the kernel's tuning, because a deal has megabytes.

**A wrong guess.** Without the poll, only verifiers would need another announcement, for the number of ranges. But sortition draws verifiers for up to 256 ranges, so 87% of 2,500 meters
polled after their receipt, for five more packets. The key's response now has that number.

**The record.** [The first design](upload-exchange.md) sent it alone, so that no commitment is spent on a dead replica. That now costs one of 20, and only if the replica dies during the encryption. The record alone is still the first
request after any failure. Any other replica refuses the nonce, and so does this one after a restart.

**No return time for a long queue.** A deferred record cost four packets and a request, and its meter kept an active connection anyway. Waiting in the proof's last request costs two packets per 2 s. In the model of
[ten times the capacity](upload-admission.md), deferrals fell from 1.1 to 0.5 per meter at the same throughput. With the limit on active connections, which that model lacks, a replica that verifies 600 uploads a second defers none.

**The start.** Parked meters resumed in bursts of 25 with a sleep of 10 ms, so every late wake-up of a busy server lowered that rate. It is now a token bucket of 3,500 a second, which is as many packets as 2,100 were. I did not measure this alone.

## The longest wait for a receipt

With 300,000 meters and one server killed, one meter waited 24 s after its last byte. The other two listeners were full, and deferred it like any of the 3,000 meters that returned each second. It came back after 0.25 s,
0.5 s and so on. Thirteen such returns take 23 s, and one of 1,600 meters loses that often if 43% of the connections are admitted. I inferred this, and reproduced the mechanism in `TestResentUploadPassesAFullListener`: the longest of 20 waits was 8.3 s, and is now under 0.8 s.

The listener decides before the handshake, so the mark is an ALPN name in the TLS hello, which it read anyway. A reserve of connections for all comers would have been filled by the returning meters.

With 9,000 uploads released at 450 a second on one busy machine, and the busiest replica killed at half of them, the wait was 0.36 s in the median, 0.70 s at the 99th percentile and at most 1.1 s. Its listeners were not full.

## Not built

| Idea | Why not |
|---|---|
| Full TLS records from the first byte | An interrupted upload would lose up to 16 KB on a slow link, and the packets are the same |
| A read buffer below TLS | It saves about ten reads of a few microseconds each, and adds a copy. With the larger window it saves no packet |
| `SO_RCVLOWAT` | A slow link's bytes would not count as progress |
| Six requests in all | The proof has four, and the key and the check-in two more. A meter must also learn of the round, and fetch its models |
