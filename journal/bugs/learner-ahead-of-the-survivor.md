# A learner that was ahead of the survivor crashed it after a lost majority

**Found by** an independent model that tested the replication on the real programs. Release 6d543f8 has the bug too.

**Symptom.** Two of three voters lost their disks after a learner had caught up, and before its promotion. The survivor had missed commands.
It then panicked in `compactLog`, or promoted the learner with a diverged log.

**Cause.** The recovery position ignores learners, but the learner took over the new history ID. Raft never truncates committed entries, so the learner
answered every append with its old commit index. The leader counted that as an acknowledgement of entries that the learner did not have.

**Fix.** A learner confirms a new ID only from reports, and only once a member with that ID has committed as far as the learner without a conflict of
their lineages. Until then it drops the group's Raft messages. A learner with discarded entries conflicts at the group's first commit, and stops as foreign.

**Tests.** `TestLearnerWithLostCommandsIsRefused` and `TestLearnerWithoutLostCommandsIsPromotedAfterALoss` in `internal/replica/simulation`.

**Cost.** A learner pauses for one or two seconds when its group gains an ID. One that was ahead must be started on an empty directory. The group
records the loss, and does not recover the commands that only the learner had.
