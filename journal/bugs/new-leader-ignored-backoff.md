# A new leader closed a phase on meters that were backing off

**Finder.** An independent model that tested the system gave the lead. In the reproduction, all servers were down for 150 s during the first check-in. It closed seconds
after their return, with 840 of 900 online meters.

**Cause.** A phase stays open for the meters' backoff after an outage, but only the leader that had observed the outage knew of it.

**Fix.** A new leader assumes that the whole phase so far was an outage, and sees no stall until the longest backoff after such an outage has passed. After a restart, the
round's stored opening time bounds the phase's age. The same case closed with all 900 meters.

**Cost.** A change of leader without an outage also holds check-in or upload open, for 3/16 of the phase's age and at most 90 s. A new leader whose clock is ahead waits longer, within that bound.
Meters cannot trigger the wait. The round timeout still includes outages, as documented.

**Test.** `TestNewLeaderWaitsForBackoffAfterAnUnobservedOutage`.
