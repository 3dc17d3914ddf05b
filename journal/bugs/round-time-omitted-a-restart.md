# A round's time omitted everything before a restart

**Found by** an independent tester of the operator's tools.

**How it showed.** All servers lost power for 5 s during a round's uploads. The round took 52 s, and `status` and the dashboard listed 6.4 s. The metric `last_round_duration_seconds` uses the same function.

**Cause.** The time was the sum of the phases, which each replica measures in memory.

**Fix.** It is at least the difference of the round's end and its opening, which the log has.

**Cost.** If all replicas stop in the moment between a round's end and the record of that time, the outage counts toward the round.

**Test.** `TestRoundDurationIncludesTheTimeBeforeARestart`.
