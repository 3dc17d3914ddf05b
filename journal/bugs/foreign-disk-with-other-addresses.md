# A foreign disk with other addresses blocked its group

**Found by** an independent model that tested the history IDs, on the real programs.

**Symptom.** After a reboot with one replica on another deployment's directory, all three replicas waited for each other without end.

**Cause.** That replica dialed only the addresses on its disk, so its queries and reports never reached its group.

**Fix.** A replica refuses to start if its disk and its configuration give one member different peer addresses. The error names both and the remedy.

**Failed attempt.** Dialing the configured address first, and then the logged one, freed the group without an operator. But it let a copy of a cluster
[stop the original](cluster-copy-stopped-the-original.md), and it failed if the two memberships differed.

**Tests.** `address_test.go` in `internal/replica`. The simulation has no addresses.

**Cost.** The refused replica answers no queries, so members that have rebooted wait until an operator follows the remedy.

**Still open.** `TestKnownIssueRebootedMembersWaitForARefusedDisk` shows that wait. The replica cannot answer as an empty disk, because the configuration may be what is wrong.
Its disk is then intact and may have the only copy of a command, and with one really lost disk the group would record a loss and go on without that command.
Only a comparison of the histories could tell the cases apart. For that, a replica with contradictory addresses would have to keep running and dial its peers, which was not tried again.
