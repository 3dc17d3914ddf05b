# The advice for a weather file's title ignored summer time

**Finder.** A lead from the work on [the same advice for readings](summer-zone-without-summer-time.md). Below `Time zone: Europe/Berlin`, the refusal advised one offset in the time column's name, which is an hour off in the other season.

**Cause.** The advice used the offset of the first conflicting row for every kind of zone.

**Fix.** For a zone with summer time, it advises UTC or an offset on each timestamp.

**Test.** `TestAdviceForATitleWithSummerTimeHasNoFixedOffset` got the fixed offset without the fix. It also follows the new advice.

**Cost.** None.
