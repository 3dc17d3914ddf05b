# The sleep guard counted a partitioned replica

**Finder.** An independent model that tested the last fixes. Only the operator could reach one original replica. `replace-replica` removed the other, so no serving replica had an address that sleeping meters know.

**Cause.** `checkRemainingReplicas` counted every replica that answered.

**Fix.** It counts serving replicas, and shares the lease guard's [wait for an election](lease-guard-refused-during-an-election.md).

**Test.** `TestReplacementGuardsDistinguishAnElectionFromAPartition`.

**Cost.** A replica that needs more than 10 s to catch up no longer counts. The refusal names it.
