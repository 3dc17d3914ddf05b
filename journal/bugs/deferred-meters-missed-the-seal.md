# Deferred meters missed the seal

**Found by** a review of the load path.

**How it showed.** In tests of the planner, the uploads closed 16 s before the return times of a replica that had failed, and 19 s before those of deferred connections.

**Cause.** The coordinator dropped a failed replica's counts after 2 to 8 s, although its deferred meters have no connection and sleep on. Deferred connections fell within the 1.5% that may be pending.

**Fix.** A replica reports its last return time, which becomes a replicated hold. While a replica defers connections, the quiet period is at least 20 s.

**Test.** `TestNoSealPrecedesAReturnTime`, `TestReturnTimeSurvivesAnElection`, `TestUploadsWaitForDeferredConnections`.

**Cost.** The uploads last until 6 s after the last return time. A flood that overloads a replica adds 20 s, where any flood had added 132 s.
