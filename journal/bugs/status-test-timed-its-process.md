# A test of a pending replacement timed its own process

**Finder.** CI, at a load average of 150. In `TestPendingReplacementOfADeadReplicaCausesNoOutage`, the last `status` found no leader within its default 5 s.

**Cause.** The test's servers share one process with every parallel test. Busy loops in other processes, even 150 on three cores, slowed `status` to only 1.2 s. Busy goroutines in the same process
reproduce it: with 24 it took up to 1.8 s, and with 70 it failed, and even the probes of single replicas got no answer in 2 s. The absent replica plays no part in that.

**Fix.** The test was wrong. It now runs before the parallel tests. A first fix gave its last `status` a minute, which an independent reviewer found less strict. The helper prints the output of a failed command.

**Cost.** The package takes a few seconds longer. About 20 other checks of `status` in that package have the default timeout, and have not been seen to fail.
