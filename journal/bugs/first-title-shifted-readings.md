# Titles shifted readings

An independent model that tested the readers' fixes found this. `Time zone,UTC+0,Daylight saving,Yes` and `GMT Standard Time` were read as UTC,
which shifted summer readings by an hour. No release had the bug.

## Cause

The reader applied an offset that it inferred from free text.

## Fix

Only a title that ends like `Time zone: UTC` applies. Any other zone in a title is refused if it would change a timestamp, and `--time-zone` or `--skip-rows` decides.
A first attempt ranked statements about regions, timestamps and daylight saving time. The next tester found 18 titles that it misread, such as `Timestamps are not in UTC`.

## Test and cost

`TestConflictingTitleNeedsAnOption` and `TestOnlyUTCTitleSetsTheOffset` in `internal/forecasting/readings`. Files in local time whose title names an offset need an option.
[A title without an offset](denied-daylight-saving-ignored.md) needed another fix.
