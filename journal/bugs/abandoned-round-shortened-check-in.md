# A round without a roster shortened the next check-in

**Finder.** A model that read the code after [the same mistake](abandoned-round-hid-sleepers.md) was found in the wait for sleeping meters. A test of the planner
reproduced it: after a round was abandoned during check-in, the next check-in did not wait for 3% of the fleet that had sent nothing yet.

**Cause.** The missing meters were counted from the last round's roster, whose count was 0.

**Fix.** They are counted from the last round that had a roster. That check-in now takes as long as any other.

**Test.** `TestRoundWithoutRosterDoesNotShortenTheNextCheckIn`.
