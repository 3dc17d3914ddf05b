# A directory stayed locked after its lock was closed

**Finder.** The continuous integration. `TestPublishedRoundHasEveryReceipt` failed now and then: a restarted server found its data directory
"locked by another process", and the test then waited 8 minutes for its timeout.

**Cause.** `vfs.Lock` released its `flock` only by closing the descriptor. A child process has a copy of every descriptor between fork and
exec, and the lock lasts until the last copy is closed. Any process that starts children while it reopens a directory could be refused.

**Fix.** `Close` unlocks explicitly, which ends the lock for every copy. It costs one system call. A test cluster now also fails its test as
soon as a server stops unexpectedly.

**Test.** `TestLockIsReleasedWhileChildProcessesStart` fails with the same message without the fix. The original failure was not replayed. In it the
server ran inside the test process, no other process opened its directory, and other tests were starting children, so this is the only known holder.

**Failed attempt.** The test cluster first waited for `syscall.ForkLock` after it stopped a server, and the failure recurred. That lock does not
cover the moment at which exec closes the child's descriptors.
