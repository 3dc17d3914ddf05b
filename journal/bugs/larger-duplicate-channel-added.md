# A channel that repeated another with larger values was added

An independent model that tested the readers' fixes found this. `Consumption` beside `Consumption incl losses` doubled the total and the forecast.

## Cause

A channel that extended another's name was refused only if most of its values were smaller.

## Fix

Sizes are no longer compared. It suffices that most nonzero values of either channel coincide with the other's.

## Test and cost

`TestSecondChannelIsNotReadSilently` in `internal/forecasting/readings`. `Consumption` beside `Controlled load consumption` needs `--import-channel`.
