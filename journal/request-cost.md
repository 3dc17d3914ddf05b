# The cost of a meter's requests

## Problem

An ordinary meter made eight requests on one connection, and the goal was six. In a profile of `reference.toml` on one machine, a shard spent about 1.1 ms per meter outside its verifier and its log:
0.31 ms in handshakes, 0.23 in system calls, 0.06 in growing stacks, and the rest in `net/http`, encryption and allocation. A meter spent 1.5 of its 12 ms there.
On [separate machines](round-on-separate-machines.md), the first touch of fresh memory costs more, and so does each packet.

## Method

`BenchmarkRequestsOfOneMeter` in `internal/server/httpapi` has both ends of real connections, and handlers that only read. Its profile gives each end's share. The machine was shared, and equal runs differed by up to 25%,
so the variants ran at the same time on the same four cores. Differences below 0.05 ms come from the profile of the changed function, and are approximate. Packets were counted in rounds of 4,000 meters at an MTU of 60,000.

## Changes

| Change | Server, ms | Meter, ms | Packets | Other effects |
|---|---|---|---|---|
| The bundle comes with the announcement | 0.04 | 0.04 | 2.5 | Seven requests instead of eight |
| Key exchange on P-256 instead of X25519, per handshake | 0.03 to 0.04 | 0.03 | 0 | 66 bytes more. A meter's handshake fails at a server of an earlier release |
| TLS records of 7 KiB instead of 16 | About 0.02 | About 0.02 | 0 | The two ends allocate 266 KB instead of 327. 350 bytes more |
| `TCP_QUICKACK` is cleared again before each request and download | Not measured | Not measured | 1.6 | Nine system calls more |
| A connection's stack grows once, while it has two frames | 0.04 | 0 | 0 | From a round, because the benchmark parks nothing |

Together, the benchmark's server took 757, 1,026 and 964 µs instead of 807, 1,132 and 1,027 in three paired runs, and its meter 774, 1,006 and 877 instead of 834, 1,016 and 1,001.
A connection with an upload had 28.9 to 30.0 packets instead of 32.6. Simulated meters that wait for a core add acknowledgments, so the count varies with the load.

**The bundle.** [The earlier objections](spread-arrivals.md#what-failed-and-what-was-not-built) were resumption and unwanted downloads. The announcement is therefore a header of an ordinary download of the bundle, with its
entity tag, its window and the meter's measurement of the link. The poll names the stored version and a tag of its content, so a renumbered bundle or that of another task is not sent. After a failed update of
its view, a meter polls without that header, because it may refuse the next version too.

**P-256.** Go multiplies the base point of X25519 with the general ladder, and that of P-256 with a table. A key pair and a shared secret take 62 µs instead of 92. Its client sends a share only for its first
group, in a fixed order that starts with X25519, so a meter cannot offer both and use P-256. Peers and operators keep X25519.

**Records.** `crypto/tls` grows its input buffer until half of it holds a record, which for full records ends at 40 KB after several copies. Records of 4 KiB saved another 33 KB, but doubled the reads again.

**Acknowledgments.** Linux stops delaying acknowledgments once its timer has sent one, which happens while a meter trains and while the server holds the request for the key. Between the commitment and the polynomial hash,
a connection had 1.65 bare acknowledgments, and now has 0.01.

## What failed

- **A delayed watch for a disconnection** ([experiments/disconnect-watch](../experiments/disconnect-watch)). The profile of `net/http`'s background read fell from 98 to 4 µs per meter, so I kept it at first. That was a wrong reading:
  the new goroutine had paid for garbage collection. With little collection and 27 requests, the server took 1,315 to 1,480 µs with the delay and 1,290 to 1,389 without.
- **Read deadlines that are set only before a system call** left their 15 to 20 µs per meter unchanged.
- **Stacks of 32 KB** cost 0.08 ms per meter for growing and shrinking, against 0.06 with 16 KB and 0.11 without a reserve.

## Not built

| Idea | Why not |
|---|---|
| The key in the answer to the check-in, which makes six requests | It saves 0.04 ms and two packets, and nothing for a deferred meter. A meter trains after its check-in and reads nothing meanwhile, so the key could wait in its socket, and its link would measure as fast just before the charge. Training first would lengthen the round by the training time |
| Fewer steps of the proof | Three seeds need four messages. A seed that the meter derives from a hash can be tried without limit |
| Session tickets that all replicas accept | They save 0.08 ms for the sixth of the meters that fail over. A revoked server would keep a key with which it passes for any replica |
| A check of the connection before the commitment | On separate machines, only 1,086 of 44,000 commitments went to the killed replica |
| A server loop without `net/http` | [About 0.1 ms](../experiments/transport/README.md), for a second HTTP server on the public port |
