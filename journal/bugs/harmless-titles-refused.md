# Harmless titles refused a file

An independent model that tested the readers found this. Readings and weather below `Region,GRAND EST` or `DST,Enabled` were refused, so a meter had no forecast.

## Cause

Any mention of daylight saving or standard time counted as a denial, apart from a few confirmations.

## Fix

Only a whole statement counts: a denial, or a sentence about the timestamps that ends with a standard time.

## Test and cost

`TestHarmlessTitlesReadLikeACleanFile` in `internal/forecasting/readings`, and `TestOnlyAStatementOfStandardTimeIsRefused` in `internal/forecasting/weather`. A denial in an unlisted wording is not recognized.
