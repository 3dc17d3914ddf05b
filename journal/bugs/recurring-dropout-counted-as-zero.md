# A recurring dropout counted as zero without a warning

An independent model that tested the readers' fixes found this. A phase that was empty every noon gave no missing hour.

## Cause

Every recurring gap was taken for a circuit's schedule, and the test's input had been changed to a gap that did not recur.

## Fix

A gap of at most an hour is missing, unless a mostly inactive channel replaces it. Without that exception, short tariffs lost hours. A longer recurring gap counts as zero with a warning.

## Test and cost

`TestInactiveChannelsDifferFromGaps`, with its original input, and `TestSecondChannelIsNotReadSilently` in `internal/forecasting/readings`.
A circuit that is off for one hour each day and writes no zero loses that hour, with a warning.
