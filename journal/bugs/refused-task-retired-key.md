# A refused task still retired the receipt key

**Finder.** An independent model that tested the fixes of the authority. An older copy's rotation was refused, but the replicas had already adopted
its keyring, and then refused the current directory's tasks.

**Cause.** `operator task` sends the keyring to every replica before the coordinator sees the task, so that a revocation needs no leader.

**Fix.** The command first compares the task with the cluster's newest signed one, and goes on if no leader answers. Without a leader, that delays a
revocation by up to 5 s, and the comparison is missing. Letting the coordinator decide first was rejected, because a breached leader could then refuse
its own revocation.

The first fix asked the replicas in turn, so one silent follower used up its timeout. They are now asked at once.

**Test.** `TestRefusedTaskDoesNotPublishItsKeyring`.
