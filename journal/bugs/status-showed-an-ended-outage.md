# `status` showed an ended outage just after `operator wait`

**Found by** an independent model that [followed the upgrade steps](../upgrade-run-through.md).

**Cause.** `operator wait` asked the replicas, and `status` shows the leader's last polls, which are up to 0.2 s older, or 2 s for a silent replica.

**Fix.** `operator wait` also waits until the leader has polled each replica after the command found it healthy, and reports no outage. The replica's own clock orders the two answers.

| Option | Verdict |
|---|---|
| Wait only until the status has no outage | The leader's observation may predate the restart, and the failed poll then arrives after the command has returned |
| The leader polls again before it reports an outage | Not built. Every status request would take 2 s longer during a silent outage |

**Cost.** The command takes one poll longer, and fails if the leader reaches a replica on no path.

**Test.** `TestStatusShowsNoEndedOutageAfterTheWait`.

The known issues also said that `status` advises bootstrapping servers of an earlier wire version. That [had been fixed](remedy-for-older-servers.md): against running clusters of 0b44d82, 80f7871, 6d543f8 and 7ec67bb, it names the upgrade steps.
