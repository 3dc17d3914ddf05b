# Journal

Each design decision has one file, with its problem, the options and what failed. An entry describes the code of its day, and
[docs/](../docs) describes today's. A figure below is the one that decided; its entry has the method. [bugs/](bugs) has a note on each fixed bug and on attempts at open ones, and
[experiments/](../experiments) has the code of rejected designs.

A new file in this directory needs a row here. `internal/tests/documentation` checks that.

## Encryption and keys

| Decision | Choice | Deciding figure or reason |
|---|---|---|
| [Encryption](encryption.md) | A symmetric ring-LWE body under a threshold header | 143 KB per upload, against 393 KB for multiparty BGV |
| [Comparison with Paillier and BGV](peers.md) | Keep the lattice scheme | An upload is 2.76 times smaller than BGV's, which misses the goal of 3 |
| [Ciphertext layout](common-key-and-rounding.md) | One key for all slots, and a rounded body | 119 KB instead of 157 |
| [Flooding](flooding.md) | Dealers share the flooding noise, with a factor of 2^26 | 2^40 would cost 14 KB per meter |
| [Header hash](header-hash.md) | A Pedersen hash with a table, in vector lanes | 0.79 ms instead of 46 |
| [Noise sampler](gaussian-sampler.md) | An alias table and a convolution, with AVX2 | 4.9 ns per sample, against 160 for a cumulative table |
| [Committee](committee.md) | Verifiers from the whole fleet check ranges of records | Each key holder would download 100 MB among 300,000 meters |
| [Early shares](early-shares.md) | Deal during check-in | Key generation takes 1.6 s instead of 20.8 on household links |
| [Confirmations](confirmations.md) | Meters verify 20 confirmations instead of 60 votes | The votes were 17 KB of every download |
| [Cheated members](cheated-members.md) | Members without a share also endorse | One dealer and 30 losses had stalled 97% of rounds |
| [Erasure](erasure.md) | Restart the meter with `clobberfree`, and give each computation a thread | Clearing our own buffers left the X25519 key in memory |
| [Share lifetime](share-lifetime.md) | Store each share's age | A breached server could withhold the end of a round |

## Proofs

| Decision | Choice | Deciding figure or reason |
|---|---|---|
| [Upload proof](validity-proof.md) | An interactive Reed-Solomon proof with exact norms | 24.9 KB, against over 100 KB without interaction |
| [Its exchange](upload-exchange.md) | A replica's nonce and count name each attempt | A second seed breaks soundness, and a second answer discloses the update |
| [Its soundness](upload-proof-soundness.md) | An error of 2^-42 per attempt | With 2^-21, the bound for a task was 9% |
| [Its commitment](one-commitment.md) | One commitment with 33 columns instead of two proofs | 41 KB instead of 47, at an error of 2^-42.56 |
| [Its speed](proof-speed.md) | Fewer transforms, and kernels for AVX2 | 10.5 ms instead of 35.8 to prove with AVX2 |
| [Deal proof](deal-proof.md) | Random projections of the shares, added in buckets | The prototype took 170 ms per deal, and a round has 2,000 verifications |
| [Count gate](count-gate.md) | Compare a noised count with 200 plus 7.1 sigmas | Without the margin, a group of 199 passes 48% of the time |
| [Count proof](count-proof.md) | Exponential ElGamal, with a sigma protocol on digits | One breached replica and one stolen key could open a thin group |
| [Count records](count-records.md) | Append the proof to the record's counts | 2.3 KB per meter, and no stored format changes |
| [Curve arithmetic](curve-buckets.md) | Buckets, with a point's coordinates as vector lanes | 27 µs per record instead of 82 |
| [Range records](range-records.md) | Verify during the uploads | The wait after the seal was 8 to 28 s among 300,000 meters |
| [Attribution](attribution.md) | Only a signed message counts as a fault | An abandoned attempt looks like a reboot |
| [Participation limit](participation-limit.md) | Shards count the rounds in which a meter has signed | A stolen key had unlimited attempts |

## Privacy and the authority

| Decision | Choice | Deciding figure or reason |
|---|---|---|
| [Accounting](privacy-accounting.md) | zCDP with the Canonne-Kamath-Steinke conversion | 9% less noise at epsilon 4 |
| [Sampled rounds](sampled-rounds.md) | Each meter's VRF decides whether it is in the sample | A roster of 40,000 protected only 800,000 meters |
| [Pilots](pilot-tasks.md) | A task must tolerate one stolen key per 1,000 admitted meters | A replayed pilot cost a rho of 5.12, and charged 0.0082 |
| [Identities](identities.md) | Fixed credentials for meters, and X.509 only for TLS | 138 bytes instead of 334 |
| [Task freshness](task-freshness.md) | A floor in the credential, and a signed lease | A new meter accepted any task ever signed |
| [Task chain](task-chain.md) | Each task lists all its ancestors | An older copy of the authority could fill a list of 256 |
| [What a copy cannot know](authority-copies.md) | New statements in the released fields | A new credential format would stop every released meter |
| [Task changes](task-changes.md) | Complete training continues only with a flag, and the commit refuses a recipe that loses training | A printed remedy had charged all 420 homes again |
| [Round numbers](untimed-rounds.md) | Bind them to the meter's clock | A meter uploaded to a committee that had been known for a week |
| [Key rotation](key-rotation.md) | One signed keyring inside every task | A stolen certificate had worked for up to a year |
| [Server addresses](server-addresses.md) | Meters dial only the lease's addresses and their owner's | A breached server could probe a home's network |

## Replication and lost state

| Decision | Choice | Deciding figure or reason |
|---|---|---|
| [Replication](replication.md) | etcd's `RawNode`, with placeholders for commands | The library copied each command of 150 KB in the heartbeat loop |
| [Batch sums](batch-sums.md) | Log sums instead of ciphertexts | 65 s of server CPU time instead of 137 |
| [A lost majority](lost-majority.md) | Record the loss, and refuse the round | A round was published with 500 of 600 receipted updates |
| [Receipts and checkpoints](receipt-after-checkpoint.md) | A receipt waits for the coordinator's checkpoint | The checkpoint had only 87 of 100 receipts at a power cut |
| [Checkpoints on key holders](checkpoints-on-key-holders.md) | A receipt also waits for 60 key holders | A loss shows within 1 s, and a wait of 60 to 150 s goes |
| [Versions](clock-numbering-on-servers.md) | Number them by a majority's clocks | No version is reused, and rosters wait 0 s instead of 60 to 150 |
| [Foreign disks](foreign-history.md) | Random history IDs on disks and in messages | A foreign follower let the leader issue receipts with one copy |
| [Cold starts](recorded-cold-starts.md) | Every member stores a random ID | Waiting for every longer log blocked 3 of 300 tolerated schedules |
| [Digests](digests-from-the-origin.md) | Bundles and snapshots carry their origin's digest | One flipped bit had removed a confirmed command |
| [Coordinator's snapshots](coordinator-recovery.md) | None among the deals | The longest time without a commit fell from 55 to 10 s |
| [Lagging followers](lagging-follower.md) | Stop serving by a watermark and a rate | 1,080 of 40,000 meters had missed check-in |
| [A failed link](failed-link.md) | Relay through another member | A round of 5 s had not ended after 90 |
| [Degraded replicas](degraded-replicas.md) | Peers compare each other; the dealers' shares stay in the log | 10% loss at the leader: 16 s instead of over 660 |
| [Rosters and sums](summary-downloads.md) | Agree on a digest, then download ranges | One copy instead of six |
| [Released formats](released-formats.md) | Pin each field's value by its path | Swapped ledger fields passed every round-trip test |

## Rounds and capacity

| Decision | Choice | Deciding figure or reason |
|---|---|---|
| [Baseline](baseline.md) | The first commit that ran every scenario | The reference round took 45 to 63 s |
| [Round speed](round-speed.md) | Interim responses, and a window of uploads | The shards' CPU time fell from 313 to 150 s |
| [Round speed with proofs](proved-round-speed.md) | Collect header checks for 100 ms | 20 s of CPU time instead of 46 |
| [Closing rules](closing-rules.md) | Count missing and finishing meters; since replaced | 1% of weak uplinks had held every round for its whole window |
| [Closing on evidence](closing-on-evidence.md) | A timeout for each meter | A round with dropouts idles for about 2 s instead of 22 |
| [Evidence per meter](evidence-per-meter.md) | Replicas list their pending meters by roster index, and every replica of the coordinator keeps those lists | Counts made a kill cost 20 s, and still cut off absent meters |
| [Sealing on the roster](sealing-on-the-roster.md) | A quiet period that grows with the missing share, and one bound on a charged meter's retries | Silent faults had left 5 to 28% of a roster charged without a receipt |
| [Planner](planner.md) | A pure function, which the simulation also runs | Seed 511 found a real fault at once |
| [Admission of meters](admission.md) | Return times, and a deferral before TLS | Throughput stays above 95% at ten times the capacity |
| [Spread arrivals](spread-arrivals.md) | A meter draws its first connection time from the task's roster size | In a scaled million, check-in takes 93 s instead of over 230 |
| [The tail of check-in](check-in-tail.md) | Move queued handshakes, and extrapolate the dropouts | The reference check-in takes 3.3 to 3.6 s instead of 6.6 |
| [Recovery of check-in](check-in-recovery.md) | Retry with single SYNs, and spread new meters by their IDs | A scaled million without a task checks in within 130 s instead of over 240 |
| [Check-in under overload](check-in-overload.md) | Defer connections once a queue delays all TCP handshakes, and double the arrival rate | In a scaled fleet, check-in takes 26 s, and ends on a fifth of the network |
| [Admission of uploads](upload-admission.md) | Return times, and an overflow file | 42 s instead of 82 with 15% slow transfers |
| [Narrow server links](link-congestion.md) | Windows that follow probes between the replicas | About 50 s at 40 Mbit/s, instead of no result |
| [A floor under those windows](goodput-floor.md) | Any loss counts, and the goodput bounds the damage of a wrong report | About 55 s behind a policer, instead of no result |
| [Large rosters under faults](large-rosters-under-faults.md) | Run up to 800,000 meters with replacements, power losses and slow disks | Two bugs, and no wrong total |
| [Packets of an upload](upload-packets.md) | Five requests, one receive window, and priority for a resend | 20 packets after the roster instead of 33 |
| [Cost of requests](request-cost.md) | The bundle with the announcement, P-256, and smaller TLS records | Seven requests instead of eight, and 29 packets instead of 33 |
| [Balancing the uploads](upload-balancing.md) | The coordinator moves meters by remaining time, before their key if it can | 8.1 s instead of 12 with one replica at half speed, in a model |
| [The uploads during a failover](failover-under-load.md) | Followers campaign together, and finished meters leave room | At most 0.53 s instead of 1.5 s for an election, in a simulation |
| [Connections and polls](connections-and-polls.md) | Park idle connections | 2.1 connections per meter instead of 4.1 |
| [Shard CPU time](shard-cpu.md) | Batch the signatures, and update bitmaps incrementally | 4.8 ms per meter instead of 5.5 |
| [CPU time per upload](upload-cpu.md) | Fewer multiplications in the verifier, one pass over the headers, and no common key for a fleet | 7% less per proof; profile-guided optimization gained nothing |
| [Shared moments](shared-moments.md) | The opened columns share one pruned transform per row, and no proofs are verified together | 13 to 15% less per proof, with the same bytes and bounds |
| [Huge pages](huge-pages.md) | Servers ask for transparent huge pages in their heaps | 5% less server CPU time on 32 threads |
| [Work behind the handlers](work-behind-the-handlers.md) | Polls without scans, and 21 registered verifiers per range | A status poll took 191 ms with 250,000 deferred meters, and now 1.9 |
| [The committee's share of a round](committee-critical-path.md) | Shares stay in their log entries, and nothing is verified twice | A coordinator needs 308 MiB instead of 465, whose page faults delayed the key |
| [The dealers' shares outside the log](shares-outside-the-log.md) | One copy in memory, and only late members' shares in the log | Key generation takes 17 s instead of 45 with servers on 100 Mbit/s |
| [Memory plateau](memory-plateau.md) | Fixed archives that keep no request or log entry | Memory and disk are flat from round 1,000 to 5,000 |
| [Checking the uplink before the charge](uplink-probe.md) | A turn sends 8 KiB and reads the current deadline first | On real TCP, half of a segment's turns were charged without a receipt |
| [One deadline for turns](deadline-of-turns.md) | Charged turns have the rest of the ten minutes, and no more | A fixed twelfth cut them off early, and their receipts then extended the round |
| [The check of every promise](final-check-of-promises.md) | Record rounds of 40,000 meters under silent faults | Every checked promise held |
| [The long scenarios at full size](full-size-scenarios.md) | They run on one separate machine | Each needs 32 cores for up to an hour |
| [The field round's tail](field-round-tail.md) | The seal waits for the fullest segment | It costs about 20 s, and saves about 50 receipts |
| [Narrowband turns](narrowband-turns.md) | Each meter derives its turn from its measured rate | A segment carries 29 of its 67 meters |

## The meter

| Decision | Choice | Deciding figure or reason |
|---|---|---|
| [Timing](meter-timing.md) | A worker process that is stopped outside fixed windows | Timing had identified solar homes in 6 of 8 tries |
| [A learner's priority](learner-priority.md) | The lowest one, only in the last second of its window | 256 late processes had delayed the next request by up to 682 ms |
| [CPU time](meter-cpu.md) | Batched signatures, and openings by Lagrange polynomials | 18.0 ms per simulated meter instead of 21.1 |
| [Kernel throughput](kernel-throughput.md) | Many small changes that alter no byte; no shorter code without an outside review | 22% less CPU time per meter with AVX-512, and about 7% with AVX2 |
| [Allocations](meter-allocations.md) | Pools for the large buffers, and no further computation before the key | About 6% less CPU time per meter, against a goal of 20% |
| [Memory](meter-memory.md) | No hash table, one thread and a small heap | The peak had been 44 MiB, against a goal of 32 |
| [Idle traffic](idle-traffic.md) | Hold a request where there is room, and sleep otherwise | An idle meter had used 57 MB a month, against a goal of 1 |
| [History](meter-history.md) | Store hourly values | Rotating the readings file had raised the error by 21% |
| [Status](meter-status.md) | Report every problem, and restart the worker | A revoked meter had looked healthy |
| [Learner process](learner-process.md) | One process per round | Its exit frees every secret |
| [Live readings](live-readings.md) | A spool file | A pipe holds only 1,800 rows while the worker is stopped |
| [The spool as a log](spool-as-a-log.md) | A table of intervals, and labelled segments for a stream | A trim by position deleted 150 confirmed days |

## Learning and readings

| Decision | Choice | Deciding figure or reason |
|---|---|---|
| [Model](forecasting-model.md) | A small network, shared first and then per group | Groups gain 1.0 to 1.4%, which misses the goal of 3 |
| [A home's forecast](meter-forecast.md) | A mixture of the groups' models and a fine-tuned one | 0.2591 kWh of error instead of 0.2620 |
| [Quantization](quantization.md) | Rotated updates, and 8-bit models | The same error as with 32 bits, for 33.5 KB instead of 130 |
| [Published models](model-differences.md) | A mean and 5-bit differences | 8 KB less, for 0.1% more error |
| [Finding the groups](signature-clustering.md) | Private k-means on load signatures | A purity of 0.88 instead of 0.71 |
| [Groups without signatures](mixture-regrouping.md) | Split by size times squared loss, and merge | 12 of 12 runs find the groups, instead of 0 of 4 |
| [Load profiles](load-profiles.md) | Sum regression coefficients once a year | 7.1% of error for 0.2 MB; daily sums have 6.9% for 7 MB |
| [Synthetic fleet](synthetic-fleet.md) | Generate each day from its own random stream | 140 µs per home instead of 1.5 GB per round |
| [Profiles of short histories](profiles-of-short-histories.md) | Homes upload their gaps and projections on their own days, the estimate solves once, and an unmeasured season is refused | With 90 days, the measured load is 100% instead of 47% of the truth |
| [Profiles that are refused](profiles-that-are-refused.md) | Omit clipped groups, and scale no part of the fleet to the whole | A group had 61% or 265% of its true demand |
| [Readings files](readings.md) | Use the whole file's evidence, and otherwise demand a flag | A misread file trains without any sign |
| [Readings to hours](six-reader-rules.md) | Six fixed rules | 0 wrong hours in 2,000 files, against 2,997 for heuristics |

## Operations and testing

| Decision | Choice | Deciding figure or reason |
|---|---|---|
| [Status](operations.md) | One report for `status`, metrics and dashboard | The three cannot disagree |
| [Dashboard](dashboard.md) | A script that patches the page | A paused replica shows after 5 s; it had looked healthy for 150 |
| [Programs](split-programs.md) | Separate ones for servers and meters | A server links no code for plaintext, and a meter has 11 MB instead of 23.5 |
| [Commands' times](command-times.md) | The variants of `evaluate` share their features | 15 s of training instead of 24 |
| [Simulator](simulator.md) | Key holders' requests wait for the driver | Polling cannot stop a phase of 0.3 s at an exact step |
| [Benchmarks](benchmark-configuration.md) | The policy of `plan`, and the default schedule | No operator knows the arrival times |
| [Load generator](load-generator.md) | Share no more work among meters | The simulator's own cost is 3% |
| [Dishonest meters](dishonest-meters.md) | Corrupt members after the draw | A ticket is among the reviewed deals at most 12% of the time |
| [History checker](history-checker.md) | A separate program that restates the promises | It failed two seeded bugs that the simulator passed |
| [CI](concurrent-ci.md) | Concurrent tests and jobs | 1,143 s instead of over 36 minutes |

## Reviews and runs

| Subject | Entries |
|---|---|
| Design and protocol | [Design](design-review.md), [protocol](protocol-review.md), [the faster round](round-protocol-review.md), [the servers' later changes](review-of-server-changes.md), [wire specification](wire-specification.md), [sampling, profiles and one commitment](review-of-sampling-profiles-and-proof.md), [the meter's changes](review-of-meter-changes.md), [kernels and shared buffers](review-of-kernels-and-shared-buffers.md), [the round's flow](review-of-the-round-flow.md), [the meter's guards](review-of-meter-guards.md), [the spool and the readers](review-of-the-spool-and-readers.md), [the history's second format](review-of-the-history.md), [the sealing and check-in rules](review-of-sealing.md), [the operator's fixes](review-of-operator-fixes.md), [the demand's fixes](review-of-demand-fixes.md), [the link's windows](review-of-link-windows.md), [the evidence per meter and the failover](review-of-evidence-and-failover.md), [the shares outside the log](review-of-shares.md), [the faster verifier and the authority's copies](review-of-the-verifier-and-authority.md) |
| Proofs | [Uploads](upload-proof-review.md), [deals](deal-proof-review.md), [counts](count-proof-review.md) |
| Promises | [With proofs](promise-check-with-proofs.md), [after fixes](promise-check-after-fixes.md), [with batch sums](promise-check-with-batch-sums.md), [with checkpoints](promise-check-with-key-holder-checkpoints.md), [with spread arrivals](promise-check-with-spread-arrivals.md), [with the early seal](promise-check-with-the-early-seal.md), [on real machines](machine-faults.md), [three fixes](fix-check.md), [simulated rounds](round-simulation.md), [the listed limits](review-of-limits.md) |
| Separate machines | [Three servers](three-servers.md), [a whole fleet](scale.md), [the reference round](round-on-separate-machines.md), [where the time goes](where-the-time-goes.md) |
| The manual | [Deployment](operator-run-through.md), [upgrade](upgrade-run-through.md), [demand and learners](manual-run-through.md), [contradictions](contradictions-in-the-manual.md) |
