# Weather or a restart began the round interval again

## How it showed

An independent model that tested the round published weather every 12 s with a round interval of 20 s. No round opened. Rolling
restarts of the coordinator had the same effect.

## Cause

The interval was measured from the replica's own record of the last change of version or phase, which is in memory and which every
publication resets.

## Fix

The leader commits the wall-clock time at which the coordinator became idle, and publications keep it. A recorded time that lies
in a later leader's future is replaced, so a wrong clock cannot stop training.

## Test

`TestRoundIntervalSurvivesWeatherAndRestarts` in `internal/server/coordinator`.

## Cost

One log entry per round. After a change of leader, the interval can be short by the difference of the two clocks.
