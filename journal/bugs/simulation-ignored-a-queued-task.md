# A simulation ignored a queued task

The model that ran the earlier testers' scripts found this. `simulate --cluster` right after `operator task` failed now and then with "task 1 is older than task 4".

## Cause

The driver numbered its task after the published one, and the operator's task was still queued.

## Fix

It asks the coordinator for its newest task, as the operator's commands do.

## Test and cost

`TestSimulationFollowsAQueuedTask` in `internal/simulate`. The fix has no cost.
