# Independent checks of three fixes

The fixes for [old tasks](task-freshness.md), [server addresses](server-addresses.md) and [a lost majority](lost-majority.md)
were checked twice. Both checkers were language models that had written none of the code. Neither check replaces a human audit.

## The first check

It examined the code before 7e37dc6 and found five faults, each with a failing test. The linked files describe them.

| Finding | Fixed in |
| --- | --- |
| One empty and one bootstrapped disk: published with 500 of 600 receipted updates | 8f1dc6a |
| A shard forgot its seal and issued more receipts: published with 570 of 600 | 8f1dc6a |
| A revocation admitted a grown fleet to its pilot's policy | 7e37dc6 |
| A new meter attested under a task that had expired a year earlier | 7e37dc6 |
| `receipt verify` dialed an address of a lease older than the receipt's task | 6fd4030 |

## The second check

It examined 9edba3f. The checker read the rejoin rule and the loss detection, the shard's checkpoint and archive, the coordinator's
driver, enrollment, the Go meter's task, directory and verifier code, the TypeScript meter's task and address checks, and the audit.
The rounds below used real server processes and 400 or 600 real meters in the test's process, on a heavily loaded machine. Nothing timed out.

| Experiment | Count | Result |
| --- | --- | --- |
| The first check's tests, as committed with the fixes | 5 findings | All pass |
| `TestLostMajority` and `TestPublishedRoundHasEveryReceipt` | 15 cases | All pass |
| The tests of `authority` and `audit`, and those of `hostile` on tasks, expiry, budgets and addresses | One run | All pass |
| Random disk faults, with 3 and 5 replicas | 2 seeds, 6 rounds | Four minority faults: published with exact totals and no alarm. Two majority faults: one refused, one published with all 400 updates. All 2,000 receipts of the published rounds have inclusion proofs |
| Two bootstrapped disks and an empty one | 1 | Refused by the checkpoint; the next round is published |
| A replica is replaced during the uploads, and then one or two disks are lost | 2 | Published with 600 of 600; refused |
| Before the endorsement, a shard is added and killed, and the active shard's leader is killed | 1 | Published with an exact total and no alarm |
| A first start with each group's third replica absent, and then late | 1, and 1 with the release | Both wait for that replica and then serve, with no alarm |
| After the publication, a shard falls back from 570 receipts to 540 and issues 30 others | 5 | The loss is reported each time. None of 30 sampled receipts keeps its inclusion proof |
| A verifier that never checked in waits for the attest phase across the expiry | 1, scripted server | **It attests a day after the expiry** |

### The finding

`verifyRange` checks the expiry before it waits for the attest phase, and a server decides how long that wait lasts. This contradicts
docs/authority.md, by which a meter attests after the expiry only in a round that it had joined. The severity is low: an attestation
is a statement about public data, and no meter encrypts after the expiry. The remedy is to repeat the check before the attestation is signed.

### A wrong guess

The coordinator keeps only the number of a published round's receipts, so the checker expected the equal count in the experiment above
to hide the loss. It did not, presumably because the coordinator compared the shard before the shard had followed the next directive. By the code, the
other order goes unreported. That lies within the limit that docs/operations.md states, but a digest of the receipts would detect it, so it is not
strictly without evidence. The remaining cases in that statement look like a power cut, and the checker found no way to tell them apart.

### Verdict at 9edba3f

| Fix | Verdict |
| --- | --- |
| Old and expired tasks | Not clean: the one finding above |
| Server addresses | Clean |
| A lost majority | Clean within the documented limits. Six random rounds are a small sample, and none of them hit the coordinator |

## Timing, erasure and the privacy argument

The fixes for [timing](meter-timing.md), [erasure](erasure.md) and [the flooding](flooding.md) were also checked twice, by two further
language models that had written none of the code. The machine was heavily loaded both times, which hides small differences.

In the timing experiments a real meter ran on one core against a mock server, which timed the four gaps between requests from each window on.
The readings file, of 48 rows or a long one, was drawn at random before each refresh. In the memory search, a build that records each secret
at its creation took part in a real round, and the test then searched the meter, the worker and the state directory for whole and half secrets.

### The first check

It read the argument at 6581595.

| Experiment | Count | Result |
| --- | --- | --- |
| Refresh and training windows | About 2,500 and 2,200 | No difference that repeated. One gap had z = 3.3, and a longer run gave it the opposite sign |
| Noise, encryption and proof, for zeros and for an update | 2,397 pairs | z = 1.1, 2.1 and 1.1 |
| The systemd unit | | **It lacked `OOMPolicy=continue`**, so a worker that the kernel killed would stop the meter. Fixed in bef2d2c |
| Memory search | 48 meters, and 72 with `purego` | **Half of a secret in 2 of the 72.** Fixed in 8a518ea |
| The argument | One reading | No attack, but **four faults**: a false step for errors in a subring, an uncharged simulation error of the proofs, a false claim about the gate under a breached replica, and unstated assumptions |

### The second check

It examined 4ce9bf1, in which the meter also releases memory between computations.

| Experiment | Count | Result |
| --- | --- | --- |
| A waiting verifier across the expiry, and the TypeScript meter's expiry | 6 tests | All pass, and the verifier's fails without its fix. Reading the other waits found no second case |
| Refresh and training windows, 38,400 rows, both builds | 948 and 916 | Each gap's combined z is within 0.9 of zero |
| Refresh windows, 400,000 rows | 288 | No difference in the window's length |
| Training windows of 10 ms, which the worker often misses | 1,451 | **The long file's window ends 40 to 220 µs later** in three runs, z = 2.8. The samples are not independent |
| Refresh windows whose mock worker takes 5.2 or 5.7 ms | 120 pairs | **The second ends about 0.35 ms later, in 118 pairs** |
| Encryption and proof after a release of memory, for zeros and for an update | 14,126 pairs, and 735 with `purego` | No repeated difference in CPU time or page faults. The largest of 16 z values is 2.4 |
| Memory search after a published round | 72 meters, and 72 with `purego`; 17 key holders | Nothing found |
| Memory search after a round abandoned in `certify`, `upload` or `endorse` | 36 meters, and 108 with `purego`; 31 key holders | Nothing found |
| The argument against the four faults | One reading | All are closed. Its last two assumptions remain estimates |

In all but 72 of those searches, each thread also received a signal, so that its registers were saved in memory. The search is weak evidence,
because it also found nothing in 72 meters with the fix removed. `TestSignalSavesNoSecretRegister` does fail without the fix.

### The finding

The meter waits for the end of a window with a Go timer, which it starts when the worker responds. The runtime sleeps in `epoll_wait` for whole
milliseconds from that moment, so the window's end discloses the worker's time modulo 1 ms. A server can collect such samples at no cost in
budget. The checker did not recover a group or a history's length from them. `train` waits in the same way as `refresh`. A trial that spent the last
20 ms in `nanosleep` removed the difference: 62 of 120 pairs, with medians within 6 µs.

The first guess was the kernel's timer slack, which grows with the length of a sleep. Workers of 5 and 450 ms showed no difference, but both
are whole milliseconds, and signals interrupted some of that mock's sleeps, so the slack is not excluded on an idle gateway.

### Three changed tests

| Test | Verdict |
| --- | --- |
| `TestServerNeverOverlapsWorkOnReadings` | As strict. It ignores only a request after the test has ended, and fails without `SIGSTOP` and without the window's wait |
| The simulator's truncated upload | The violation is unchanged, and the earlier report was false: a replica answers any request for a committed upload with its receipt. Only a meter that draws both behaviors, at most 1 in 400 in the scenarios, starts its duplicate later |
| `TestServerPairsPolicyWithOldRevocations` | As strict. The signature now refuses the pairing first, and the test fails without that. The protocol's vectors cover the earlier refusal |

### Verdict at 4ce9bf1

| Fix | Verdict |
| --- | --- |
| Old and expired tasks | Clean |
| Timing | Not clean: the one finding above |
| Erasure and the argument | Clean within the documented limits |

## The third check of timing

Another language model that had written none of the code examined 505df18, which ends a window on a kernel timer. The machine was loaded.
The first four rows ran on one core with `GOMAXPROCS=1`, and the control is the same build with the earlier sleep.

| Experiment | Result | Control |
| --- | --- | --- |
| Refresh windows, a mock worker of 5.2 or 5.7 ms | The first is later in 32 of 60 pairs | 8 of 60 |
| Refresh windows, 5.2 ms or unfinished | 30 of 60 | 33 of 60 |
| Training windows, 5.2 or 5.7 ms | 99 of 200, medians within 3 µs | 142 of 200 |
| Training windows, 5.2 ms or unfinished | 91 of 200, medians within 1 µs | 109 of 200 |
| A real meter with such workers or the real one, 488 refresh and about 1,600 training windows | No difference in a window's length: the largest z is 1.7 | None either, so this is weak evidence |
| A real meter with `--training-time 60s` on four cores, a mock worker of 0.2 or 50 s, 12 windows | **The first ends about 33 ms later** | |
| The same with 30 s under `nice` on one core, 0.2 or 26 s, 12 windows | **The first ends 35 to 80 ms later in 4 of 6** | |

Single later gaps of the real meter reached z = 3.6. Those of an unfinished worker changed sign in a second run. The gap after a training window
was longer for 5.7 ms in all three runs (z = 0.4, 2.5 and 2.0), but consecutive samples there share their class, which inflates z.
Reading the other timers of the meter, the worker and the client found none whose start depends on the readings.

### The finding

Linux may end `epoll_wait` late by 0.1% of its timeout, or by 0.5% under `nice`. Once that exceeds the last 20 ms, `SleepUntil` never reaches
`nanosleep`, and the excess falls linearly with the worker's time. By that arithmetic it takes a `--training-time` above about 20 s, or 4 s under `nice`.
The real meter showed nothing at 30 s, or at 8 s under `nice`, presumably because the check-in's socket deadline of 4 s splits the wait.
The default of 3 s and the refresh windows are not affected. A trial that slept at most 1 s at a time removed the difference.

The verdict at 505df18 is not clean: the earlier finding is closed, and this one is open.

## The last two checks of timing

Two further language models, neither of which wrote the code, checked the fixes.

| Commit | Examined | Result |
|---|---|---|
| d66b6fd | The sleep in steps of a second | Its test failed 3 of 3 runs without the fix and passed 3 of 3 with it. One new finding: the learner's own timeout had the same slack |
| 610e6c6 | The ticker during training, and every wait in a window, by reading | Without the fix a learner stopped a median of 97.5 ms late, and with it the test passed. No finding |

The first also confirmed that the changed test of bad shares is right: on 2 cores, 2 of 6 runs listed a meter, both times the dishonest dealer.
