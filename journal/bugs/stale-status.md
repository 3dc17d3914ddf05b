# The status omitted confirmed commands

## How it showed

Two independent models, which tested the storage and the recorded histories, found that `status` showed the old schedule after
`operator schedule` had exited 0, if the leader's disk was slow. With a paused and deposed leader, `operator abandon` reported the
previous round as abandoned, exited 0 and left the current one open.

## Cause

The leader answered a status request from its own state without a read barrier. A follower can confirm a command before the leader
has applied it, and a deposed leader knows nothing of later commands.

## Fix

`getLeaderStatus` passes a barrier, and then checks that the replica still leads.

## Test

`TestStatusReflectsACommandThatAFollowerHasConfirmed` and `TestDeposedLeaderServesNoStatus` in `internal/server/coordinator`.

## Cost

Each status request takes one round trip to a majority, and waits until the leader has applied its log.
