# `forecast --total` ignored a column of starts

An independent tester of the spool and the readers found that `timestamp` counted as the start of an interval even beside a column `start` with another time, which shifted the totals.

Such a file is now refused, as readings and weather are. `TestStartColumnMustAgreeWithTheTimestamp` shows it.
