# A timeout hid why an operator command failed

## How it showed

A developer model found that a command which ran into `--timeout` could print only the timeout, although every earlier attempt had
failed for another reason, such as a bad certificate.

## Cause

`control.Retry` returned the error of its last attempt, which the timeout had often interrupted.

## Fix

It returns the last error of an attempt that was not interrupted. That costs nothing.

## Test

`TestRetryReportsTheFailureBeforeAnInterruptedCall` in `internal/protocol/control`.
