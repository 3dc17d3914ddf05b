# Rounds opened without the sleeping meters while a replica was down

**Finder.** An independent model that tested the opening of rounds. All 600 meters slept through a round interval of an hour, one replica was killed, and
the operator shortened the interval. Three rounds opened without a check-in, and training halted. An early restart of the replica did the same.

**Cause.** The planner ignored the sleeping meters if even they could not complete the minimum roster, and the dead replica's third was missing from
their count. It also assumed that no meter sleeps for longer than it has waited, which is false before a scheduled round.

**Fix.** The count is treated as a lower bound, so a round waits for the reported meters in any case. Forgotten meters count for three hours after a restart.

**Cost.** If the fleet is really too small, its rounds fail up to three hours later.

A restart within 2 minutes of a round's end still added no forgotten meters, until the coordinator [stored their number](restart-forgot-sleeping-meters.md).

**Test.** `TestOpeningWaitsOnlyForSleepingMetersThatItNeeds` and `TestOpeningWaitsForMetersThatARestartedReplicaHasForgotten`.
