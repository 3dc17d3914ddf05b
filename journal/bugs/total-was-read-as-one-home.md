# `forecast --total` read the fleet's total as one home's meter

**Finder.** Two independent testers, of demand and of the file readers.

**How it showed.** A total in UTC without `--time-zone` was taken as local time. Both passes of the repeated hour got their mean. A smooth total in quarter-hours was refused as a register, with flags that `forecast` does not have.

**Cause.** The command used the readings' reader, whose inferences and 24 clock hours suit one home, and retried with UTC after any error about the zone.

**Fix.** A reader of its own takes the two documented columns, and sums the intervals by instant. It needs every interval of the day, and `--time-zone` for any offset.

**Cost.** Other column names and formats, which worked without being documented, are refused with the expected names.

**Tests.** `TestSpellingsOfOneDay`, `TestAmbiguousOrIncompleteDayIsRefused`.
