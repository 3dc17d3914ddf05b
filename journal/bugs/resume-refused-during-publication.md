# `resume --rounds` failed right after a new task

## How it showed

A developer model's test ran `operator task` and then `operator resume --rounds 1`. The second command failed with "a round has
opened since the request", although none had.

## Cause

The command refused any change of the version between the request and its commit, and a publication changes the version too.

## Fix

The check guarded against repeated proposals, which request IDs now exclude, so it applies only to the log entries of earlier
releases. That costs nothing.

## Test

`TestResumeSucceedsWhileAChangeIsPublished` in `internal/server/coordinator`.
