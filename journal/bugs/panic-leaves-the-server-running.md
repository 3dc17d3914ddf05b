# A panic left the server running

**Finder.** Two independent testers, after a task had made the coordinator's driver panic.

**How it showed.** A restarted leader panicked again, but neither exited nor logged. It stayed the Raft leader without a driver, so no round could end and no command worked.

**Cause.** A deferred `WaitGroup.Wait` ran during the panic, and waited for a task that needed the driver. A shard's loop had the same pattern. Looking further showed that `net/http` recovers from a panic of any handler,
and that its report went to the debug level, so such a replica would serve on silently with the failed request's locks.

**Fix.** These waits are no longer deferred. A panic in a handler, or on a Raft connection, ends the process with its stack.

**Cost.** A request that makes a handler panic now stops that replica. None is known, after about 22,000 mutated requests.

**Tests.** `TestPanicOfTheDriverWaitsForNoOtherTask`, `TestPanicOfAHandlerEndsTheProcess`.
