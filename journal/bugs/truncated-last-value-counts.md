# A truncated last value counted

## How it showed

The model that listed the known bugs showed that a download that ended inside its last number was read with that number.

## Cause

Only a meter checked for the final line break.

## Fix

A last value without a line break is refused if it has fewer decimals than all others, and gives a warning if it has fewer than the one
before. Refusing every such line was rejected, because editors save files that way.

## Cost

A truncated integer cannot be detected.

## Test

`TestValuesThatAreNotConsumption` in `internal/forecasting/readings`.
