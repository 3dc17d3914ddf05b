# Elections restarted the wait under a flood

**Found by** a study of the tests that failed intermittently.

**How it showed.** With unsigned connections and frequent elections, check-in lasted its whole window instead of 132 s, and a test timed out.

**Cause.** Only the leader's memory had the time of the last arrival.

**Fix.** The round's clock has that age and the count. Snapshot format 6 and a new log command store them.

**Test.** `TestUnauthenticatedConnectionsDelayCheckInForABoundedTime`, `TestElectionsDoNotRestartTheQuietPeriod`.

**Cost.** None.
