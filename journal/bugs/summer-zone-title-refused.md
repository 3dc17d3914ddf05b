# A title that names both seasons' zones was refused

An independent model that tested the readers' fixes found this. A file below `Times in EST (EDT in summer)` was refused, although 6d543f8 read it correctly.

## Cause

The first words matched a statement of standard time, which ends at a comma or a parenthesis.

## Fix

A zone that is followed by its summer counterpart is no such statement.

## Test and cost

`TestHarmlessTitlesReadLikeACleanFile` in `internal/forecasting/readings`. `Times in EST (not EDT in summer)` is still refused. The fix has no cost.
