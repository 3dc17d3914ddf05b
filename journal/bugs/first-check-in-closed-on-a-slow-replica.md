# The first check-in closed on the meters of a slow replica

**Finder.** An independent model that tested the system. In the reproduction, one of a shard's three replicas ran for 20 ms every 2.5 s. The first round's
check-in closed with 874 of 900 online meters.

**Cause.** The coordinator added up the bundle requests in each replica's last status, and a failed poll has none. The slow replica's 303 requests vanished, so no meter
seemed to be missing, and a gap of about a second in the arrivals closed check-in. In later rounds, the previous roster hides the mistake.

**Fix.** The leader keeps the largest count that each replica has reported for the round, which also covers a restart. The same case closed with 899 meters, within the 0.25% that a phase does not wait for.

**Cost.** A meter that fetches the bundle again from another replica counts twice, now also while its first replica is down. That can delay check-in by the quiet period, at most 30 s.
The bounds on that period are unchanged, so stolen meters gain nothing. Requests that a replica has never reported to this leader are still unknown.

**Test.** `TestBundleRequestsOutlastAFailedPollOrARestart`.
