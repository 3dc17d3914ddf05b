# Every member records a cold start

**Problem.** A stopped group that booted with one disk of its copy adopted the copy's commands. An [earlier argument](bugs/disk-of-a-cluster-copy-accepted.md) called that unavoidable: the same three disks
result if member 2 answers the rejoin queries and loses power before its first write, members 1 and 3 commit, and member 3 is then restored. That is a single, tolerated fault.

**The flaw in that argument** is that it took the protocol as given. If member 2 must write before the others may continue, its disk differs in the two executions.

**Design.** A *cold start* is a rejoin in which no member has recovered, and every copy begins with one. A member then proposes a random ID, and continues only when all members have stored it.
Followers take over their leader's confirmed ID. If a majority lacks the confirmed start of a longer log, and knows of no loss, then either that log is a copy's or the whole majority is old.
Those two cases do have equal disks, and each needs the opposite action, so the group waits for an operator. Neither is a tolerated fault.

**Options.**

| Option | Result |
|---|---|
| Always wait if one log is longer than a majority's | Tried earlier. Three of 300 schedules with only tolerated faults never recovered |
| A new history ID at each cold start | Every old disk would be foreign |
| Record every rejoin | Rejected on paper. One member's stalled disk would block the reboot of another in a serving group |
| A counter instead of random IDs | Rejected on paper. Starts of the original that end before a commit raise the counter as far as the copy's |
| A machine's identity, or a directory's creation time | Rejected on paper. A copy in a network namespace shares the first, and a cloned volume the second |
| Store the ID on any disk that receives the query | Tried. It changed foreign disks, which `TestForeignDiskIsRefusedAndKept` forbids |

**Cost.** A cold start takes two more fsyncs in sequence and a round trip. A batch's trailer grows by up to 532 bytes, which makes record format 3, and a message by 16. If a majority is restored to copies from before
the last cold start, and the remaining member reboots too, the group used to repair itself. It now waits until one old disk is emptied, and loses nothing: `TestMajorityRestoredAcrossAColdStartKeepsEveryCommand`.

**What failed.**

| First design | Result | Test |
|---|---|---|
| Exempt disks that descend from record format 1, so that a majority of copies from before the migration is always repaired | A group adopted the commands of a copy on which its upgrade was rehearsed. The disks are equal in both cases, and a wait is better than a wrong answer | `TestGroupFromBeforeTheMigrationDisputesTheDiskOfItsCopy` |
| Keep only the last 32 starts | Aborted cold starts displaced the confirmed start of the longest log, and the group waited for an operator after power cuts alone | `TestRepeatedlyAbortedColdStartsCauseNoDispute` |
| Wait for a learner that has answered | A learner that stalled before its write blocked all voters | `TestColdStartDoesNotWaitForALearner` |

**What remains.** A copy records no cold start if it ran an earlier release, used the original's witnesses, or was cloned with its machines' memory. Its run is then a possible run of the original,
and the disks equal those of one lagging member and one old disk, which is a tolerated fault. Only a write on every member before each commit could separate the two, and then no member could be down.

**Tests.** `TestStoppedGroupDisputesTheDiskOfItsCopy` failed without the rule. `TestOldDiskBesideAMemberThatOnlyStoredTheStartIsRepaired` is the execution from the earlier argument.
None of 3,000 schedules with tolerated faults reached the new wait. One of them, seed 1874, refused an old disk for another cause, which a scripted test also shows in release 7ec67bb:
a group that restarts before its first commit gets a new history ID. A foreign disk with only uncommitted no-ops now takes over the group's IDs: `TestCopyFromBeforeTheFirstCommitIsRepaired`.

## The other waits, examined again

None of these loses data or gives a wrong answer.

| Known issue | Finding |
|---|---|
| `LostMajorityWaitsForAnAbsentLearner` | A limit. Recording a promotion on every old voter would end the wait, but a replacement must work while the replaced member is down |
| `CopyWithoutARecordedAncestorIsRefused` | A limit. The evidence that links the copy to the group was compacted by a release that kept none, so the copy looks like another deployment's disk |
| `TruncatedLogBesideALaggingMemberStopsTheUpgrade` | Not always a limit. If the truncated member's snapshot is within the longer log, equal [state digests](bugs/state-digests-before-the-migration.md) are evidence of one history. They were used only to refuse, because two groups can also reach equal states. They now [also accept](bugs/missing-log-stopped-an-upgrade.md) |
| `RebootedMembersWaitForARefusedDisk` | A limit. The refused disk may be the only copy under a wrong configuration, and letting it dial its stored addresses lets [a copy stop the original](bugs/cluster-copy-stopped-the-original.md) |

**Copies beside the original's witnesses.** A review found that this case has input that differs: the data directory's device and inode. The witness now holds them.
On another directory it still proves a loss, but no longer skips the rejoin rule, so the copy records its cold start. The cost is one rejoin after a directory has moved to another file system.
