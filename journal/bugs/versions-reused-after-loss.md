# Versions were reused after two of three machines lost their disks

## How it showed

An independent model that tested the storage published versions 1.2 to 1.7 while one machine was down, and emptied the disks of
the other two. After the documented repair, 1.3 and 1.4 were published again with other content.

## Cause

The coordinator continued two versions after the shards' round, although the shards had lost state too. The bound had two more
gaps. Weather could be published any number of times while the shards were down, and a task that the shards followed and the
coordinator had forgotten could be published again.

## Fix

The leader opens a round or publishes a change only once `shard-0` has stored the current version. After a loss, it trusts that
shard's round only if the shard has a directive and shows no loss of its own. It sends no directive until then, because an emptied
shard would otherwise return the coordinator's own outdated round. Without a bound, the coordinator records the least acceptable
task sequence, and serves no bundle until it has such a task.

## Test

`TestLossWithoutVersionBoundNeedsANewTask` and `TestCoordinatorStaysWithinOneVersionOfTheShard` in `internal/server/coordinator`,
and `TestLossOfBothMajoritiesNeedsANewTask` in `internal/tests/e2e`.

## Cost

Tasks, leases, revocations and weather are not published while `shard-0` is unavailable. A double loss needs the offline
authority, and until the new task a round that is open on a shard stays open there.

## Options that were rejected

A confirmation by any one shard fails if the surviving copy does not know that shard. A confirmation by all shards would stop
publications during any shard's outage. Every copy that knows a shard knows `shard-0`.

## What remains

A task that no surviving server knows is [a bug of its own](forgotten-task-reused-versions.md).
