# Simulating the round, and testing it against bad input and overload

## Problem

A round on a real cluster takes seconds and follows one interleaving. The state machines must be right
under all of them: a deposed leader's command that commits late, a proposal repeated after a leader
change, a replica that answers from an old state, a snapshot taken in the middle of a complaint.

## Options

| Option | Cost per schedule | Outcome |
| --- | --- | --- |
| Real servers and meters with random faults | About 8 s per round | Kept for the end-to-end tests. Neither fast nor repeatable. |
| One simulation of coordinator, shards and key holders | Not built | The smallest roster is hundreds of meters, so each schedule would add hundreds of ciphertexts on each replica and export the internals of three packages. |
| Three simulations that share one simulated log | 3 to 32 ms of CPU | Chosen. |

`machinetest.Group` is the log. It drops, reorders and repeats proposals, replays entries of any age,
stalls followers and restores snapshots. It checks what every state machine owes its log: replicas agree,
a restored replica equals the original, and a refused or repeated command changes nothing.

| Simulation | Real code | Faults beyond the log's | Invariants |
| --- | --- | --- | --- |
| `server/coordinator` | State, all commands, `decideIdle`, `prepareResult`, `keyholder.State` | Deposed leaders, operator commands, added shards, member changes, false attestations; 40 members lost (61 after the endorsement), outages below quorum, reboots, failed saves, up to 19 false complainers and releasers | One committee, certificate, sum and manifest per round; quorums of distinct signers; a version has one content and versions rise; a revision has one directive; published copies never change; no result from under 39 honest releases; the open round finishes once faults stop |
| `server/shard` | State, commands, archive, real ciphertexts and sums | Stale and skipped directives, conflicting, replayed and truncated uploads, answers from lagging replicas | The sealed sum is that of the receipted uploads, each once; no final answer is contradicted; one roster and one sum per round; inclusion proofs verify; progress |
| `meter/keyholder` | `State` | A coordinator that asks for two of every decision, reboots, saves that fail before or after they persist, up to 19 disk rollbacks | No intact member decides twice; no two conflicting quorums. With 20 rollbacks the same schedule does find a conflict, so the bound is tight. |

Commands verify no cryptography, so in the coordinator's simulation a signature is the digest that it
signs. Not covered: the HTTP handlers, the real key holder loop (it is modelled) and the driver's timing.
Most of the bugs below were in exactly those parts. The last two were [covered later](planner.md).

## Results

    go test ./internal/server/coordinator -run TestSimulation -seeds 100000 -timeout 0

`go test` runs 300 seeds. 100,000 seeds of each simulation found no violation:

| Simulation | CPU time | Events |
| --- | --- | --- |
| Coordinator | 53 min | 76.4 million entries, 114,219 results, 66,210 abandoned rounds, 131,585 complaints, 198,685 restores, 749,018 reboots |
| Shard | 4.5 min | 4.9 million entries, 152,838 sealed rounds, 316,012 receipts, 834,514 restores |
| Key holder | 11 min | 5.7 million rollbacks, 2.2 million failed saves |

Encoding snapshots for comparison was almost half of the coordinator's time. Comparing at 0.4% of the
entries instead of 2%, together with `GOGC=400`, took 300 seeds from 9.9 s to 2.7 s on four cores.

Sixteen bugs were seeded, one at a time, with `go test -overlay`:

| Seeded bug | First seed that fails |
| --- | --- |
| Shard: no deduplication; an upload after the seal; a restore omits the receipt count | 0; 0; 0 |
| Shard: a stale directive applies; a lagging replica refuses finally | 1; 7 |
| Shard: a record aliases its log entry | Missed; 0 with a new check |
| Coordinator: a vote counts twice; acceptances survive a complaint; a result from 20 releases | 1; 1; 1 |
| Coordinator: attestations modified in place; weather without a new version | 1; 0 |
| Coordinator: no revision at the 39th gate share; a stale key proposal applies | 5; 6 |
| Coordinator: a snapshot omits the complaint count | 13 |
| Key holder: a decision is not saved; a replayed announcement resets the round | 0; 0 |

The miss is instructive: every replica was corrupted in the same way, so comparing replicas saw nothing.

## Bugs found

| Bug | Found by | Fix |
| --- | --- | --- |
| One host's idle, half-open or slow connections filled the connection limit, after which every new connection was closed. | Reading. Without the fix the overload test stays in check-in. | At the limit, evict the oldest connection of the source address that has the most. |
| One key holder could hold all 24 deal buffers of a replica with stalled requests. | Reading. Without the fix the overload test stays in the deal phase. | One buffer per member, released when the key is fixed. |
| After a quick complaint, members retried their request for the deals forever and never dealt. | Reading, and independently the protocol review | The request names a progress revision. The overload test now sends such a complaint. |
| A lagging replica served too few gate shares, and the member waited for a revision that never comes with only 39 left. | Reading; no test reproduces it | A read barrier. |
| A record got status 200 with an empty body if the upload phase began between two reads of the state. | Reading; no test reproduces it | Return the retryable error. |
| Repeated gate and release messages, of up to 128 KB, were appended to the log each time. | Reading | Answer from the state. |
| A former leader kept a round's ciphertexts on disk: its overwritten entries had indexes past the snapshot, which kept their log segment and all later ones. | `TestDiskFaults`, in 2 of 7 runs | A segment counts by its last entry, and releases those before it. |
| Three operator commands raised a revision when repeated. | Simulation, seed 14, for the first | They compare first. |
| Resuming a download failed under the default size limit, and an untagged response kept an old offset. | Client unit test | Both corrected. |
| The meter accepted another meter's credential from its own row of the file. | Fuzz seed | An error. |

For the connection limit, evicting the connection with the least progress was considered and dropped: a
flooding host makes more progress than a meter on a 1 kbit/s link. A fixed cap per address would refuse
meters behind carrier-grade NAT while the server is idle.

## Known limits

- The request rate is limited per connection, so a client that reconnects evades it. The first version of
  the flood test was never refused for that reason: a crowded server closes the connection after each
  download. Handshakes per source must be limited in front of the servers.
- A proxy that hides source addresses defeats the fair connection limit.
- If more than 0.5% of the roster stall in the middle of an upload, the phase lasts its whole window.
- A delayed duplicate of an operator's pause, resume, schedule or weather command can undo the next one.
