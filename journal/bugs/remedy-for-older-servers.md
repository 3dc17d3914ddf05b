# The status advised bootstrapping healthy servers of an earlier release

**Finder.** An independent model that operated a deployment from the manual. It ran the new program before it had upgraded the servers.

**Cause.** Every failure to reach the leader had the same remedy.

**Fix.** The remedy follows from the failure, and names the upgrade steps. It costs nothing. The first version matched only the answer of servers
before wire version 3, and would have missed the last release.

**Test.** `TestServerOfEarlierReleaseNeedsNoBootstrap`.
