# A paused, deposed leader ended a phase or replaced the committee

**Finder.** An independent model that tested the core.

**Effect.** The coordinator's leader was stopped with SIGSTOP for 13 to 32 s, and the other replicas elected a leader that kept the phase open. Within a second
of SIGCONT, check-in closed at 358 of 420 online meters, the uploads closed on 17 to 25 charged meters, or the round was abandoned because no key holder had been active.

**Cause.** The resumed driver still read that it was the leader, and combined the current time with the statuses from before the pause. The pause therefore looked
like a stall of the arrivals, or like silence of the committee. The log forwarded the command to the new leader.

**Fix.** More than 4 s between two decisions [count as an outage](paused-leader-counts-pause-as-open-time.md), and restart the timeouts for key holders. The
failover timers cover shorter pauses. The driver also confirms its term with a read barrier before it proposes a step. A pause between that barrier and the proposal can still delay a
command, but that command was decided on current observations. Binding commands to a term would need a new log format.

On the real programs, the race closed check-in in one of two runs and replaced the committee in one of one before the fix; two runs in the upload phase did not hit it. After the fix, one run of each was published with every meter.

**Cost.** One round trip within the coordinator for each step of the driver.

**Tests.** `TestPauseOfTheLeaderEndsNoPhase` and `TestDeposedLeaderProposesNoDecision`.
