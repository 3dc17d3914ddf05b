# A committee was replaced while its members trained

## Problem

A meter sends nothing while it trains, so that no server can time its learner. With a `--training-time` above 15 s, the coordinator took that for a lost committee.

## Options

These were argued, not measured.

| Option | Result |
|---|---|
| Key holders train after the certificate | Receipts wait for their acknowledgments, so every upload would stall for the training time |
| The ticket carries the training time | It changes a signed and stored format for a mere hint |
| A check-in with a ticket states it in `Allowance-Seconds`, and the shard's replica reports whether any such time is still running | Chosen. The silence counts from the end of the last one |

A stolen ticket can claim any time, and so hold a round until its timeout, before any charge. An open request of a stolen member had that effect already.
The time is in one replica's memory. If all replicas restart during the training, the committee can still be replaced, and the next one gets twice the timeout.
