# Valid rows were refused when the clocks change

## How it showed

An independent model that tested the clients logged one row at `01:59:58` before the skipped hour, and the file was refused for the
time 02:00. `02:59:58` in autumn gave a false duplicate. One that tested the readers found that a file with every row twice was refused
on the 25-hour day.

## Cause

A timestamp was rounded to a minute before its offset was looked up. Every second occurrence of a time counted as the second pass
of the repeated hour, even if it was a copy.

## Fix

A timestamp that is rounded up to the transition keeps the earlier offset. A row that equals the one before it is a copy if another
row supplies the other pass. It costs nothing for other files.

## Test

`TestEarlyAndDuplicateRowsWhenTheClocksChange` in `internal/forecasting/readings`.
