# The race detector crashed in a test of the replacement guards

**Finder.** A full run of `.ci/run`, in which ThreadSanitizer failed one of its own assertions in `internal/operator`.

**Cause.** Under `testing/synctest`, Go 1.26 runs a timer of zero duration on the caller's thread, with one race context for the whole bubble. Each control request without a body started such a timer,
so concurrent probes corrupted that context. No product binary is affected.

**Fix.** A request without a body starts its stall monitor without a timer.

**Test.** `go test -race -run TestReplacementGuard ./internal/operator` crashed in 5 of 150 processes without the fix, and in none of 150 with it.

**Cost.** None.
