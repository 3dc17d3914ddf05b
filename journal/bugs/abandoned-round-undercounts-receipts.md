# An abandoned round listed too few receipts

## How it showed

An independent model found it by reading the code, and a test has reproduced it. Receipts that were issued while `operator
abandon` was being committed were missing from the round's summary.

## Cause

The proposer counted the receipts. The leader did the same when a round timed out or its key expired.

## Fix

`finishRound` counts the receipts when it is applied. No receipt is issued before its checkpoint is in the log, so that count is
complete. It costs nothing.

## Test

`TestAbandonCountsTheReceiptsThatPrecedeItsCommit` in `internal/server/coordinator`.
