# A killed replica's meters were remembered only as counts

**Found by** an independent tester of the sealing rule, and by a benchmark of the reference round.

**How it showed.** 2.5% of a roster were away when their replicas were killed, and 0.8 to 2.5% were charged without a receipt. Conversely, every full reference round waited 20 s for silent meters that had long uploaded elsewhere.

**Cause.** The coordinator could not tell which of a dead process's meters had returned. It dropped the pending ones after 6 s, and kept the silent ones for the round.

**Fix.** Replicas report [evidence per meter](../evidence-per-meter.md). A meter that may be charged is expected for 20 s, unless it uploads or shows at another replica.

**Test.** `TestKilledReplicaIsRememberedByMeter` and `TestLostEvidenceLengthensTheWait`.

**Cost.** One more route between the servers. A leader that has not seen a killed replica's last report waits 20 s instead of 6.
