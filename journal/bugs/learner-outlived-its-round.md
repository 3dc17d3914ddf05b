# A learner outlived its round, or the meter

**Finder.** An independent tester of the clients. A program under `nohup` survived every round, a learner that was running at the meter's `SIGKILL` computed without
limit, and `trap 'kill 0' EXIT` killed the worker.

**Cause.** The learner shared the worker's process group, so the worker could send it only `SIGHUP`. Only the meter killed that group.

**Fix.** The meter creates a second group, which the learner joins. It receives `SIGKILL` after the response and at the start of every window, and `SIGSTOP` at the end.
Its leader is a zombie, so the meter knows the ID before a learner exists, and there is no moment in which it could miss one. The meter also holds both ends of a pipe with
`O_ASYNC` and `F_SETSIG`. When the meter exits for any reason, the kernel thus kills the group.

A parent-death signal reaches only the first process. A handler in the worker fails if both processes are killed together. A PID namespace or a cgroup needs privileges
that the unit does not have.

**Cost.** One `exec` per worker, and one defunct process, both only with `--learner`.

**Tests.** `TestRunningLearnerDiesWithTheMeter`, `TestDescendantThatIgnoresSignalsIsKilledAfterTheResponse` and `TestLearnerThatSignalsItsGroupSparesTheWorker`.
