# `operator task --timeout 5s` failed while one replica was down

**Finder.** An independent model that read the fixes of the operator's tools.

**Cause.** The command retried the keyring for 5 s at each replica before it sent the task, whatever its own timeout.

**Fix.** The keyring gets at most a third of the remaining time. With a short timeout, a slow replica is named in a warning sooner.

**Test.** `TestUnreachableReplicaLeavesTimeToPublishTheTask`.
