# A rolling restart ended the open round as `unknown`

**Finder.** An independent tester of storage and recovery, in about one of twelve scripted rolling restarts.

**Cause.** A restarted replica of the coordinator first serves, and then asks the leader whether the current round can have lost steps. `operator wait` returned in between. If the leader was restarted then,
only one replica could vouch for the round, as after a restart of the majority.

**Fix.** The replica reports that it is still asking, and `operator wait` waits for that. Publishing its first observed round only once would deadlock after a restart of all replicas, because the leader needs those values to answer.

**Cost.** `operator wait` takes one status request longer.

**Test.** `TestReplicaIsNotHealthyWhileItAsksTheLeader`.
