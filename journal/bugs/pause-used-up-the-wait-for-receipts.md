# A pause of both groups used up the wait for receipts

**Finder.** An independent model that tested [the wait for a bootstrapped shard](bootstrapped-shard-wait-cut-short.md). It paused all servers, or a majority of each group, for 65 s during the wait.
The round was published 8 s later without 290 receipted updates.

**Cause.** The window counted all time since the last observation if the last poll was good, although that poll was from before the pause.

**Fix.** An interval of over 4 s between two observations does not count. Neither does the time since the last observation, because the driver can resume before the monitor.

**Test.** `TestPauseOfBothGroupsExtendsTheWindow` fails without either rule. The other tests of the window now run the monitor while they wait, with the same limits.

**Cost.** The wait is longer by each such pause, and by the transfer of a directive that takes over 4 s.
