# Key holders backed off for up to 90 s when a full server could not hold their polls

**Finder.** An independent tester, from a timeout of `TestMisbehavingMetersDoNotStarveTheRound` in CI.

**Cause.** A nearly full server refused a poll without a return time. The client treats that like an outage, so its delay grew with the time that it had waited.
After a long check-in, 17 of 100 members never reviewed the deals, and others learned of the round's end 15 s late.

**Fix.** The refusal has a return time of 0.5 to 1.5 s.

**Cost.** While a replica is nearly full, each of its key holders and verifiers reconnects once a second.

**Test.** `TestRefusedHoldDoesNotDelayTheNextChange`. Without the fix, the client notices a change 8 s or more late.
