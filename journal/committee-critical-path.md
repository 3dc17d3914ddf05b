# The committee's share of a round

## Problem

Every meter waits from the close of check-in to the key, and from the seal to the result. The dealers' shares also have to arrive before check-in closes, and check-in
has become shorter. The evidence is a trace of every request in reference rounds on three servers, and profiles of their coordinators.

| Step on three servers, before these changes | Time, ms | What it waited for |
|---|---|---|
| From the members' draw to the last shares | 1,800 to 2,060 | Page faults, and the leader's network |
| Roster; deal | 50 to 70; 35 to 40 | Commits and round trips |
| Review | 170 to 200 | 295 MB of downloads, at the rate of the servers' network |
| Certify | 35 | Two commits |
| Seal | 55 to 80 | Two computations of the sum |
| Attest | 155 to 165 | The verifiers for 75 to 100 ms, and then the coordinator's own check |
| Endorse | 50 to 60 | 12 ms of CPU time per member, and a commit |
| Decrypt | 195 | 41 ms of CPU time per member, two commits, and two computations of the result |

The polls of 50 ms and the grid of 200 ms, which were the first suspects, are not on this path: a change of state wakes the driver and every held request.

## Changes

The gains are from one busy machine, with 1,500 meters and three alternating runs, unless a row says otherwise.

| Change | Gain alone |
|---|---|
| Shares stay in their log entries, and the receiving replica reads them into the entry that it proposes | A coordinator's peak memory is 308 MiB (300–320) instead of 465 (461–529). Applying all sets takes 1 ms instead of 294, over three replicas |
| A server builds the table of the header hash when it starts | The attest phase takes 16 ms (15–20) instead of 46 (40–52). A new leader had built it for the tally |
| The coordinator does not verify the attestations' votes again for the tally | 12 ms with 10 ranges by a member's profile, which grows to an estimated 0.3 s with 256 |
| A member verifies 60 signatures in one batch, twice | Each takes under 0.5 ms instead of 4 |
| A phase change hashes the guarded state once instead of three times | An estimated 3 ms in each of eight phases |
| The second computation of a sum or result follows at once | Up to 20 ms; not timed |
| A request for the tally logs no known checkpoint ID | 25 ms and a commit for a member whose last ID was in flight; not timed |
| Verifiers fetch their last records during the seal phase | About 15 ms in the trace, and more if the uploads close soon after their peak; not timed |

On the three servers, each coordinator replica had touched 430 MB of fresh memory during the shares, at 1.5 to 1.9 s of system time. The machine of the table has cheaper page faults, and
there the shares took 0.5 to 1.0 s either way, because its log writer is the limit. One absent member would now keep all entries in memory, so the compaction copies the shares that remain.

## Wrong guesses, and what was not built

- **Huge pages made fresh memory slower.** Touching 400 MB took 0.34 s, 0.21 s after `MADV_POPULATE_WRITE`, and 0.71 to 0.82 s in three of four runs with `MADV_HUGEPAGE`.
- **Receipts resume 0.5 s after the coordinator's leader is killed.** The election takes 0.1 s. In that run 41 members had to reconnect, in 0.4 s, so 60 were not left, and the shard's leader died too. Nothing was changed.
- **The coordinator does not cost 0.7 ms per meter.** It used 17.7 s in a round of 24 s, which is 0.47 ms. The shares were 8 s, and the rest follows the round's duration.

| Option | Estimated gain | Why not |
|---|---|---|
| Shares outside the log | 0.4 s of the leader's network | [One copy is not safe](degraded-replicas.md#the-dealers-shares-stay-in-the-log), and a majority's durable copies need a second replicated store |
| Members download their shares during check-in | 0.1 s | The same bytes would delay the check-ins, which now fill the network |
| Dealers are the members that have finished their training | None | The last of 20 dealers starts 0.4 s late, and the log needs longer than that for the others |
| Replicas withhold range pages while uploads are queued | Up to 1 s, since the pages are 13% of the bytes | That needs idle time after the uploads, which now close at once. Without it, the same bytes follow the seal |
| 18 verifiers start early instead of 21 | 0.2 s of network time | The slowest of 180 would set the attest phase, and one that leaves would cost a whole download |
| A member prepares its 100 HPKE contexts during the uploads | 11 ms | Keys that cannot be cleared would stay in memory for the whole phase |
| A smaller upload than a dealer's 9.1 MB | | It needs a smaller modulus, and so another deal proof |
