# A denial of daylight saving time was ignored

The model that fixed the zones in titles left this as a known issue. Below `Daylight saving,No`, summer readings were an hour early.

## Cause

Only offsets and regions in a title were compared with `--time-zone`. Beside a title with a region, the advised fixed zone was refused as well.

## Fix

A title that mentions daylight saving or standard time names the standard offset, and so does each region beside it. The existing check then refuses the file.
Listing the words of a denial was rejected, because `Ignore DST,Yes` has none. Only a plain confirmation is exempt.

## Test and cost

`TestDenialOfDaylightSavingNeedsAnOption` in `internal/readings`. Local times below a title such as `Pacific Standard Time` need `--skip-rows`.
