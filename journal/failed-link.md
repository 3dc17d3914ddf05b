# One failed link

**Problem.** Three machines each ran one replica of every group. With the link between the coordinator's leader and a shard's leader
cut, both groups kept a majority, but the round timed out after all meters had been charged, and so did the next. The new end-to-end
test reproduced it: with the cut at the first ciphertext, a round that takes 5 s had not ended after 90 s.

The coordinator's leader on machine A saw the shard like this. The leader on B was silent. The replica on A had lost its leader and did
not serve. Only the follower on C answered. Five things depended on more than that:

| Request | Needs |
| --- | --- |
| Availability | A leader and a serving majority |
| Directives and checkpoints | The shard's leader |
| Rosters and sums | Two equal answers |
| The count of active uploads | Every replica with meters; B had half of them |
| Faults | Every replica |

## Options

| Option | Result |
| --- | --- |
| Accept any serving replica, which forwards to its leader | Not built. It fixes the first two rows. The sum would rest on one replica's memory, and uploads would close while B was still receiving |
| Move the coordinator's leadership to the machine that reaches everyone | Not built. It needs each replica's view of all others, and with groups on different machines no such leader may exist |
| Tunnel every peer connection, Raft's included, through a third machine | Not built. It would keep the cut-off followers serving, but doubles the replication traffic on the third machine, for a fault that Raft already tolerates |
| Relay the coordinator's requests through another member of the target's group | Chosen. It covers all five rows in one place |

Only the status poll searches for a path. It starts the next path after 250 ms of silence and does not cancel the earlier one, because a canceled
request closes its connection, and a replica that is merely busy would then get a TLS handshake per poll. Hedging every request was rejected: it
would repeat the proposal of each slow directive.

Three smaller faults had the same cause:

- An operator on machine B could not get the status, which only the leader answered. A follower now asks its leader.
- Each operator request waited 5 s for a silent first address. The client now tries such an address last.
- A phase was held open only for a replica that timed out, not for one that had stopped serving. A follower that its leader does not hear now also reports that
  after 1 s instead of 4 s.

## Result

`TestRoundCompletesDespiteOneFailedLink` ran once, with 600 meters and one shard, on a machine shared with other jobs. Every round had all 600 receipts and exact totals.
The two long ones include a fixed delay of 8 s, which was [shortened later](closing-rules.md#delays-after-faults).

| Cut | Round |
| --- | --- |
| Between the leaders, in check-in; key generation; upload | 12.0 s; 6.0 s; 6.3 s |
| From the coordinator's leader to the shard's, in upload; the reverse | 14.3 s; 5.7 s |
| Between the coordinator's leader and the third machine, after the seal | 7.4 s |
| Between the shard's leader and the third machine, in upload | 6.8 s |
