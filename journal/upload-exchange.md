# The exchange that proves an upload

## Problem

The validity proof is interactive: three seeds, each of which must be issued once, and a limit on attempts. An upload had been two
requests that could be repeated at will on any replica. It had to stay that forgiving under resets, failover, restarts and
reboots, although a second seed breaks soundness and a second answer discloses the update.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the commitment goes | In a request of its own, after the record | With the record, which saves a round trip. The meter would then spend one of its 20 commitments on every dead replica, on a lost receipt and on a round that has ended. A copy of that request would also start an attempt on any replica. |
| How a commitment names its attempt | The replica's nonce and its count of attempts, both from the record's answer | The meter's own counter: a restored disk repeats it, and it does not bind the replica. The replica's address: the server does not know which one the meter dialed, and a restart keeps it. |
| When an upload is admitted | At the last seed | At the record, as before. The window of 128 would then be held for three more round trips and the whole prover. Most uploads would leave it by its timeout of 0.5 s, which caps a replica at 256 uploads a second. |
| Who can end an attempt | Only a signed message, so the projections are signed too (64 bytes) | Treating the first seed as a secret. A copy of the commitment request returns it. |
| Bytes that differ from their hashes | Discarded; the attempt continues | Ending the attempt. They are unsigned, and only a hash collision could make a second try useful. |
| A return to a replica | Continues the attempt, kept in memory by nonce | One attempt at a time. A link that flaps between three replicas would use up every attempt within a dozen failures. |
| The witness's deadline | The seal, or one hour by the meter's clock | The announced upload time. It is unsigned, and an outage extends the phase, so every meter would lose its upload just when the shard returns. |
| After a refusal or the last commitment | Keep the record, and ask again after the seal | Dropping the upload. An earlier attempt may still be committed, and the meter would never get that receipt. |

We expected a waiting prover to hold 6 MiB, and planned to commit only after admission. The library instead recomputes its matrix
in each step and holds about 100 KB in between, so the order was free to choose.

A first version answered a commitment for a finished round with 410, which tells a meter that the round lacks its upload. That is
false if another replica committed it meanwhile. The three proof requests now answer 412.

The coordinator seals when few meters are transmitting. A meter between its first and last seed was invisible to that count, so a
slow one could be sealed out. It now counts, for at most 10 s per attempt.

## Memory of a real meter

Six `blindcohort meter` processes without a role took part in three rounds beside 1,500 simulated meters, half of them with
`GOMAXPROCS=1` and half with 8, on a loaded AMD EPYC machine. The figures are `VmHWM`, and CPU time for all three rounds.

| Header hash's table | Peak MiB | CPU seconds, 1 core | CPU seconds, 8 cores |
|---|---|---|---|
| Kept | 32.5 to 34.8 | 0.7 to 0.8 | 1.7 to 1.9 |
| Freed after the hash | 30.2 to 31.2 | 1.1 to 1.2 | 2.9 to 3.4 |

Building the table takes 160 ms on one core. The meter does it while it waits for the next round, because at check-in the delay
could cost it the round.

## Checking the tests

We removed or weakened 48 rules, one at a time, in the attempt table, the handlers, the transfer table, the meter and its ledger.
Three changes passed every test at first: a repeated commitment with another record, and two ways for an earlier attempt to take
the transfer of a later one. Each now has a test.
