# A restart delayed a round although no meter slept

**Finder.** An independent model that tested the opening of rounds. After a refused round, 40 of 600 meters went offline, and a replica restarted during
the pause. The next round opened 326 s after `operator resume`, although 560 meters were waiting and it needed 480.

**Cause.** The planner counted the absent meters as [forgotten in the restart](restart-forgot-sleeping-meters.md), and waited for them up to 1.25 times
the minimum roster, which by default is the whole online fleet.

**Fix.** Absent meters count as forgotten only while less than the minimum roster is waiting.

**Cost.** If all sleeping meters are forgotten, a round can open with just the minimum roster.

**Test.** `TestRestartDoesNotDelayARoundThatHasItsMinimumRoster`.
