# A copy of a cluster on other addresses stopped the original

**Found by** an independent model that tested the replication fixes, on the real programs.

**Symptom.** A stopped cluster was copied and given other ports, and both ran. After restarts of the copy's followers, two replicas of the original exited. No release had this bug.

**Cause.** Replicas dialed the configured address first, so the copy elected a leader. After one refused dial, that leader tried the logged address, which was
the original's. Both had the same history ID.

**Fix.** A replica has one address for each peer again, and refuses to start if its configuration contradicts its disk. The check covers every member that both list,
because a changed address of any peer would leave the replica dialing one that its operator has removed.

**Tests.** `TestCopyOfAGroupIsRefusedOnOtherAddresses` and `TestAddressOfAReplacementIsCheckedAndTheWitnessKept`.

**Cost.** Earlier releases ignored a `peer_address` that was edited after the bootstrap. It must now be changed back.
