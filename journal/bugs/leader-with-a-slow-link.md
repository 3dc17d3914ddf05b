# A leader with a slow link stays the leader

**Finder.** An independent model that tested the core limited the outbound link of the coordinator's leader to 10 Mbit/s. A round of 320 meters was still
dealing after 793 s, and was published 4 s after that leader was stopped. With the limit on a follower, it took 36 s. Nothing was lost.

**Cause.** The leader sends every deal's shares to both followers. Its heartbeats still arrive, and it hands over only if its own disk lags.

**Fix.** None was attempted. Commits do progress, and the leader cannot tell its own slow link from slow followers or from overload. A rule that
hands over on slow commits would cause elections in those cases too. See also [the link that drops large packets](leader-behind-an-mtu-black-hole.md).

**Since fixed** by [the comparison of peers](../degraded-replicas.md). `TestLeadershipAndClientsLeaveADegradedMember` tests it.
