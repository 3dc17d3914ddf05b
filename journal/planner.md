# A pure planner, and the simulation that runs it

**Problem.** The driver's decisions read the clock and called the shards, so the seeded simulation had its own copy of them, with the timing left out. It could not find
a fault in the closing rules or in the order of the checks for lost state, and its rounds released no slot.

**Design.** `chooseTransition` takes the state and the leader's observations, and returns a command, a fetch or a reason to wait. The arithmetic is behind an interface with four
methods, for which the simulation has placeholders. `resolveTransition` performs the fetch and the shard check, so the simulation also covers their order.

The check of the shards runs between the decision and the proposal. Passing its last result in as an observation would have been simpler, but a result from before
the decision could publish a round that has lost receipts since. The decoded result is cached instead, so a failing check does not repeat the decoding.

**A wrong guess.** The first version passed, but no schedule published a result while its faults lasted, and in only 14 of 221 the faults ended in the upload phase or later.
They ended most rounds early. The faults now start in a random phase of the first round. In 5,000 schedules, 504 of 5,512 results are now published under faults.

**What it found.** Seed 511 found a real fault at once. A member accepted proposal B, rebooted, reached a lagging replica and reviewed the earlier proposal A, which replaced its key
share. The coordinator had dropped its shares of B after the acceptance, so the member was lost to the round. The request for the deals now waits for a read barrier.

Four bugs were then seeded, one at a time, with `go test -overlay`.

| Seeded bug | A seed below 300 that fails |
| --- | --- |
| A result is proposed without the shard check | 30 |
| Uploads close below the minimum at the end of the window, while receipts flow | 64 |
| A committee is replaced after the uploads have opened | 209 |
| A replacement counts toward the halt | 15 |

    GOGC=400 go test ./internal/server/coordinator -run TestSimulation -seeds 100000 -timeout 0

A schedule takes about 77 ms of processor time. Seeds 5,000 to 34,999 took 590 s on four cores and found no violation, in 24 million log entries with 32,969 results that
released a slot, 9,016 refused rounds and 1,940 replaced committees.

## The coordinator's work at scale

In traces of the reference round, the leader took at most 2 ms to combine the deals, 52 to 105 ms to check the tally and under 10 ms to decode, so none of them was changed. Polls depend on the number of replicas only.
The one cost that grew with the square of the roster was the checkpoint, whose every log entry held a shard's whole bitmap. For 1,000,000 meters on 12 shards, at an
estimated 15 checkpoints a second and shard for 250 s, that is about 470 MB of log. An entry now lists the new receipts at 4 bytes each, which is 4 MB plus about 3 MB of headers. These figures are computed, not measured.
