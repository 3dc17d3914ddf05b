# A delayed request undid a later operator command

## How it showed

It was known from a model's reading of the code, and a test has reproduced it. `resume` times out, the operator repeats it and
then pauses, and the first request reaches the log. Training runs again. A delayed copy of a refused request could also be
accepted later.

## Cause

A request ID recognizes only copies of a request that has taken effect. A repeated command has a new ID.

## Fix

The client first asks for the ID of the last request that took effect, and its request applies only directly after that one. A
client that is still waiting asks again and retries, so simultaneous commands all succeed. Before a server reports a refusal, it
commits an empty request, which invalidates the copies.

## Test

`TestDelayedRequestCannotUndoALaterCommand` and `TestCopyOfARefusedRequestHasNoEffect` in `internal/server/coordinator`.

## Cost

One more round trip per command, and one more log entry per refusal. The routes have changed, so operators need the servers'
release.

## Options that were rejected

A deadline in the request depends on the clocks of the operator and the leader, and leaves a window after an interrupted command.
