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

## A restart of the shard

The time was in one replica's memory, so the committee was still replaced if all replicas of the shard restarted during the training. The author of the first fix had listed that.
A replica now reports the remaining time, and the coordinator logs its end if that is over 5 s beyond the recorded one. The default training time therefore costs no log entry, and a long one costs an entry per 5 s of check-in.
A time in the shard's log would have changed the format of every check-in, and one in the leader's memory would not survive a rolling restart.

`TestSilenceCountsFromTheEndOfTraining` shows it: without the entry, the committee is replaced 15 s after the restart.
