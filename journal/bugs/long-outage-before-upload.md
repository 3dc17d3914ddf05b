# A long outage before the upload cost a meter its round

**Finder.** A model that fixed the [key holders' uploads](key-holder-drops-upload.md), by reading the code.

**Effect.** A meter that had checked in missed the round, without a charge, if its shard was down for ten minutes before it had the round key. The round waited for the shard, and
then had too few uploads.

**Cause.** `Participate` returned `ErrUnreachable` and erased the update and the ephemeral randomness, to which the check-in commits. A check-in whose response was lost ended as a conflict for the same reason.
The test showed a second cause: after an outage during the download of the round key, the meter compared its upload with the deadline from before the outage, and reported `slow_link`.

**Fix.** After each ten minutes, the meter asks the coordinator and its configured servers. It keeps waiting unless one announces that the phase is over or that the shard has moved, for at most
the task's `share_lifetime`. Before it reports `slow_link` for the round key, it fetches the deadline again.

On the real programs, the shard was killed for 680 s after the check-in. Before the fix, 2 of 421 meters got a receipt; after it, all did, and the round was published (one run each).

**Cost.** The update stays in memory during the outage. A meter that is too slow sends one more request.

**Tests.** `TestMeterStaysInItsRoundDuringALongOutage`. `TestMeterLeavesItsRoundForAReplacedShard` checks that the meter still gives up.
