# A slow replica delays the retry of a fetch

**Finder.** An independent model that tested the fixes of the core slowed one follower's links, and restarted the other as the seal began.
In three of six rounds the seal took 10 to 23 s, against at most about 2 s before [fetches got 30 s](sum-timed-out-on-a-slow-link.md).

**Cause.** `fetchFromQuorum` awaits the slow answer before any replica is asked again, although a fast majority is back.

**Fix.** None. The delay is at most 30 s for each fetch, and a retry would change the code that counts the majority.

**Test.** `TestKnownIssueSlowReplicaDelaysTheRetryOfAFetch`.
