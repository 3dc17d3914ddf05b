# A title with a summer zone was ignored

An independent model that tested earlier fixes found this. `Times in EST (EDT in summer)` was read as Pacific time.

## Cause

The statement was removed without a comparison with the home's zone, even if a denial followed.

## Fix

It is removed only if it ends the title and names the home's standard time.

## Test and cost

`TestSummerZoneTitleMustDescribeTheTimeZone`. Such a title with further text is refused.
