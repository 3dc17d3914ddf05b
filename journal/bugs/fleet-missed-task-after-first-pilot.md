# Rounds opened without the fleet after a first task that was a pilot

**Finder.** An independent model that tested the operator's procedures. Three rounds were abandoned with 115 of 288 check-ins, and training halted.

**Cause.** A meter that has accepted no task waits at its configured servers, which are the coordinator's. The planner added only the shards' waiting
and sleeping meters.

**Fix.** The coordinator's replicas report theirs, and the planner adds them. The round then waits for the meters that it needs, as after any other
pilot.

**Test.** `TestMetersThatWaitAtTheCoordinatorAreCounted`.
