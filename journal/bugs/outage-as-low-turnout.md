# An outage was reported as too few meters

**Finder.** An independent model that tested the dashboard. After 800 check-ins and the loss of a shard, the page said "0 checked in".

**Cause.** A round that timed out before its roster was fixed has a roster count of 0, which was read as the turnout.

**Fix.** Only a round that has counted its roster gives a turnout. It costs nothing.

**Test.** `TestTimedOutRoundIsNoEvidenceOfLowTurnout`.
