# Another deployment could acknowledge a replica's reboot

**Finder.** A model that read the code. A test with two replicas of different deployments then showed it: one acknowledged its reboot, and the other reported none after a restart.
A shard would then skip its wait for the meters' receipts. It needs two deployments on one machine with one witness directory, which the manual forbids but `cluster init` writes by default.

**Cause.** The file was empty, and its name has only the group and the ID.

**Fix.** The file holds the data directory's absolute path, and counts only for that directory.

**Rejected.** The history, because an empty disk has none yet. A file for each directory: a start without a witness would remove only its own, so moving the directory could revive an older one.

**Cost.** A replica whose directory has moved, or whose file is empty or another deployment's, reports a reboot at its next start.

**Test.** `TestRebootIsNotAcknowledgedByAnotherDeployment`.
