# A change of the schedule undid another

## How it showed

Three independent models, which tested the histories, the storage and the operator's tools, changed different fields with two
`operator schedule` commands. Both exited 0, and one field was back at its old value, in 13 of 30 simultaneous pairs.

## Cause

The client read the whole schedule from the status, changed it and wrote all of it back.

## Fix

The request names only the given fields, and the replicated state merges and validates them. `add-shard` had the same pattern in
its check for `--replace`, which is now in the replicated state too. Neither change costs anything.

## Test

`TestConcurrentScheduleChangesBothTakeEffect` in `internal/server/coordinator`.
