# An ended column voided all later hours

**Finder.** An independent model that tested the fixes of the readings reader. A home that moved to a single tariff lost 720 hours and its forecast. An old and a new meter's columns that overlapped by an hour lost as many hours.

**Cause.** Empty cells at the end of a column were a gap without a limit, and a replacement could not overlap.

**Fix.** The limit of 7 days applies to columns too, and a replacement may overlap by a day. A row without any value does not mark an ended column as missing.

**Test.** `TestRemovedTariffColumnKeepsLaterHours` and `TestOverlappingReplacementRegisterHasNoGap` found missing hours without the fix.

**Cost.** An outage that leaves empty cells for over 7 days counts as zero, with a warning, until it ends. That is part of the known issue `ChannelWhoseRowsStopCountsAsZero`.
