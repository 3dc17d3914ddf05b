# The simulation's checker took a shared prefix for a foreign log

**Found by** a run of `TestSchedulesWithForeignDisks/lost_majority` with seed 1007. An independent model that tested replication traced it to the checker.

**Symptom.** The schedule failed with "a foreign member neither votes nor acknowledges".

**Cause.** A member got a disk from before a lost majority, and a missing file then took every entry after the fork. The rest was committed in the group too, so the replica rightly
repaired it. The checker counted every marked disk with any entry as foreign.

**Fix.** The marker holds the last index that the disk shares with the group, and the disk is foreign if its log ends after that. Only the disks of a lost majority have an index above the bootstrap's.
A disk that ends before the fork is checked like any other old disk.

**Test.** `TestForkedDiskWithoutItsLaterEntriesIsRepaired` in `internal/replica/simulation` runs that schedule.

**Cost.** None. The product is unchanged.
