# Tariffs and timed circuits lost their inactive hours

An independent model that tested the readers' fixes found this. With hourly rows and a night tariff from 00:30 to 07:30, 84 of 336 hours were missing,
and the forecast for 03:00 was 0.32 kWh instead of 3.0. No release had the bug.

## Cause

Tariffs could share only a tenth of their intervals. Any other channel with values for over half of the day had a gap wherever it had none.

## Fix

Tariffs may share half of their intervals. A local time that a channel lacks on most nearby days is its schedule, not a gap.
A higher limit on the active part of the day was rejected, because it would hide long outages in short files.

## Test and cost

`TestScheduledChannelsHaveNoGaps` in `internal/forecasting/readings`. A channel that drops out for over an hour at the same time on most days counts as zero there, with a warning.
