# Inactive channels and gaps were confused

## How it showed

An independent model that tested the readers found that `NULL` as the export of a home without solar voided all its hours. A NEM12 day
that only the controlled load had counted as a whole day. An import register that was idle during export left those hours missing, and
hourly export rows in a 15-minute file of power counted four times.

## Cause

Every missing marker voided its hour, any import channel covered an hour, an idle register gave only its last interval, and each
channel inferred its interval alone.

## Fix

`coverage.go` tells a channel that reports all day from one that reports while it is active, and tariffs, which alternate, from
circuits, which overlap. Only a channel of the first kind has gaps. Idle periods add zeros in the resampler, so they need no samples.

Treating every marker as zero was rejected, because it hides the dropouts of a solar home. Counting the import channels of each hour
was rejected, because a controlled load then stands in for the main channel.

Generated solar homes with passing clouds then showed two more cases, each in 25 of 25 files: a register that is idle for fewer than six
intervals, and a table with only the active direction of each interval. In both, the other channel's rows now prove that the logger ran.

## Cost

A circuit with rows for more than half of the day, and none while it is off, loses those hours, with a warning, unless it is [off at the same times on most days](scheduled-channels-lost-hours.md).

## Test

`TestInactiveChannelsDifferFromGaps` and `TestOverlappingChannels` in `internal/forecasting/readings`.

The rule for briefly idle registers [hid outages and was undone](register-outage-became-a-spike.md).
