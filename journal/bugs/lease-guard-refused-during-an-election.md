# The lease guard refused a safe replacement during an election

**Finder.** An independent model that tested the last fixes. While a shard had no leader, `replace-replica` failed at once and advised adding an unrelated address to the lease.

**Cause.** [An earlier fix](lease-guard-used-stale-membership.md) counted only serving replicas, and asked them once. No replica serves during an election.

**Fix.** `checkGroup` repeats a check that fails only because of replicas that answer without serving. It continues for 10 s after the first replica serves, because followers serve later than their leader.
A repeated probe that fails does not mark the old replica as down: probes get shorter near the deadline, so the guard would then accept the removal.

**Test.** `TestReplacementGuardsDistinguishAnElectionFromAPartition`.

**Cost.** A refusal because of a partitioned replica takes 10 s.
