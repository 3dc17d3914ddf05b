# A memory fault during Apply became part of the coordinator's digest

**Found by** a review of the limits in docs/architecture.md, and shown by injecting faults in tests.

**Symptom.** A bit that flipped while a replica applied an entry or restored a snapshot changed its task, optimizer, models or step. The replica published that state, and its digest matched.
As the leader it would have computed the next totals and models from it, twice with the same result.

**Cause.** The entry's digest was checked before the entry was copied and decoded, and the state's digest was computed afterwards. Nothing covered the time between, in which a stuck bit
in a new buffer also does its damage. The encoding of a snapshot or of the bundle had the same gap, and the cached encryption parameters had no check at all.

**Fix.**

- A command or restore that renews the digest is decoded and applied again, to a shallow copy of the earlier state. Both results must have one digest before either is published.
- Every replica checks an entry's digest again after it has applied it, and stops on a mismatch.
- A snapshot, and the bundle of a directive, must match a second encoding.
- Each computation of the totals derives its parameters again, and compares their clip norm with the session's.

Comparing the encoded command with its entry was rejected on paper. It misses the values that a command copies or computes, such as the step.

**Tests.** `integrity_test.go` in `internal/server/coordinator`, `TestFaultInTheEncodingReachesNoSnapshot` in `internal/server/machine`, and
`TestCommandCorruptedDuringApplyStopsTheReplica` in `internal/replica/core`. No test injects a fault into the second encoding of the bundle.

**Cost.** One more CRC32C pass over each command, a second `Apply` and hash at each phase, a second encoding of each snapshot, and a second decoding of the coordinator's.
An independent model measured the memory checks together, in one run before and one after on busy cores, with 8 models of 60,000 parameters and no meters:

| Figure | Before | After |
| --- | --- | --- |
| CPU time per round, coordinator's follower | 0.23 s | 0.30 s |
| CPU time per round, coordinator's leader | 0.36 s | 0.43 s |
| Coordinator's peak memory | 208 MiB | 210 MiB |
| Time for which a snapshot of 300,000 records holds the shard's lock, in a benchmark | 1.8 s | 2.9 s |

**Limit.** A fault that gives the same wrong result in both runs, such as one in the code, is not found.
