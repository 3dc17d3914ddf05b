# A rolling restart resolved the alert for a waiting round

**Finder.** An independent model that tested the operator's tools. In a real Prometheus, `RoundWaiting` resolved while the round was still stuck.

**Cause.** The phase's age is in the replicas' memory, so a restart of all of them resets it.

**Fix.** The rule also reads the scraped history of the phase and the round number.

**Test.** The case "a rolling restart does not resolve a waiting round" in `alerts_test.yml`.
