# Common statements of standard time were ignored

An independent model that tested the readers' fixes found this. Below `Time in EST`, `All times are displayed in EST` or `Daylight saving time is ignored`, summer readings were an hour early.

## Cause

The patterns listed four verbs, and no singular subject.

## Fix

They accept any regular participle, `always`, `time in`, `throughout the year` and `ignored`. Such a file is refused with the two remedies.

## Test and cost

`TestStandardTimeTitleAdvisesItsOwnOffset` and `TestDenialOfDaylightSavingNeedsAnOption` in `internal/forecasting/readings`. No list covers free text, and
[refusing every mention](harmless-titles-refused.md) stopped harmless files, so `TestKnownIssueUnusualDenialOfDaylightSavingIsIgnored` remains.
