# Nightly measurement rounds gave the same congested meters the turn

**Finder.** An independent tester of the demand, from the code. It was not run on a cluster.

**Cause.** A measurement round took its turns from the draw, modulo 8. Rounds a day apart are 32 default draws apart, so the meters that had already uploaded got the turn again.

**Fix.** The turns advance with the measurement's decrypted rounds. A meter decodes the record once more per round.

**Test.** `TestEachMeasurementRoundHasOtherTurns`.
