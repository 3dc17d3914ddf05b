# A replaced round counted toward `resume --rounds`

## How it showed

The developer model that added the replacement of committees recorded it as a limit. After `resume --rounds 1`, a replaced
committee left training paused without a trained round.

## Cause

The state could not tell a used-up allowance from a pause, so returning the round might have overridden a pause.

## Fix

A round records that it has lowered the allowance, and any later `pause` or `resume` clears that record. A replacement returns the
round only while the record stands. The simulator prepares its meters for each round, so it now pauses once its round has opened.

## Test

`TestReplacedRoundDoesNotCountTowardTheAllowance` in `internal/server/coordinator`. `TestSilentCommitteeIsReplacedBeforeAnyCharge`
in `internal/tests/e2e` no longer resumes after the replacement.

## Cost

One byte in the snapshot.
