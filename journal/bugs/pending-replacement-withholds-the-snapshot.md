# A pending replacement withheld the snapshot from empty voters

**Found by** a tester of the load path, on three servers and a spare, with rosters of 530,000 and 430,000.

**How it showed.** `replace-replica` ran during the uploads, and a voter then started on an empty directory. It stayed at index 0 for the remaining two minutes of the round, so the shard had no spare replica.
With two empty voters, the shard stayed at "recording in the log that members [2 3] have lost state", and no round could end or open.

**Cause.** A learner ignores a snapshot that does not list it, so `raftStorage.Snapshot` offered none until a newer one was taken. That method does not know the recipient, so it also withheld the snapshot from the voters.
A shard declines to take one while its roster exceeds 400,000. Only a committed directive ends that, and it needs the empty voters.

**Fix.** The library always gets the snapshot. The core drops the message for a member that it does not list, and reports that transfer as failed once the next snapshot is durable.
The fixed program, started on the stuck directories, recorded the loss within 25 s, completed the replacement and published the next round.

**Other options.** A learner could join from a snapshot whose membership is altered to list it, which would also end its wait for the round. It would then apply membership changes that it already has, so I left that wait as documented.

**Cost.** None.

**Test.** `TestEmptyVotersRecoverWhileALearnerWaitsForADeclinedSnapshot` times out without the fix.
