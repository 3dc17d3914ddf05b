# A denial of daylight saving time was ignored

The model that fixed the zones in titles left this as a known issue. Below `Daylight saving,No`, summer readings were an hour early.

## Cause

Only offsets and regions in a title were compared with `--time-zone`. Beside a title with a region, the advised fixed zone was refused as well.

## Fix

A title that denies daylight saving or states standard time names the standard offset, and so does each region beside it. The existing check then refuses the file.
A first version took every mention for a denial, and [refused harmless titles](harmless-titles-refused.md).

## Test and cost

`TestDenialOfDaylightSavingNeedsAnOption` in `internal/forecasting/readings`. A denial in an unlisted wording is not recognized.
