# An unavailable register counted as zero

**Finder.** An independent model that tested the clients. After 7 days of `unavailable` in one of two tariff registers, a meter forecast 18.0 kWh for the day instead of 23.9, without a warning.

**Cause.** Missing readings were deleted, and a gap was only found between two readings. The time before a register's first reading and after its last
was covered by the other register. Outer zeros, empty cells and absent rows had the same effect.

**Fix.** That time is a gap, with a warning, if the register has unusable rows there, or if it is not logged on change. A register of the same direction that takes over ends the gap, because the meter was replaced.

**Attempt.** A register without repeated readings first counted as polled after one day without an idle step. A comparison with the previous reader on generated files showed that this voided
the hours around a low tariff's only weekend. The bound is now a week.

**Test.** `TestRegisterWithoutOuterReadingsHasGaps` and `TestInterpolatedRegisterThatBecomesUnavailableHasAGap` found the other register's value alone without the fix.

**Cost.** A register that is `unavailable` while it is idle, or before it was installed, loses those hours at the ends of the file. The rule for [trailing zeros](zeros-after-a-meter-swap-voided-hours.md) was a regression.

**Open.** Rows that just stop look like an idle register if it is logged on change, and like a removed channel after 7 days. Voiding them would lose every night of the first kind of file,
and all later hours of the second. They count as zero, now with a warning after a day. `TestKnownIssueChannelWhoseRowsStopCountsAsZero` shows it.
