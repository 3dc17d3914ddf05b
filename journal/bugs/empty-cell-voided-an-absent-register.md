# One empty cell voided all hours of an absent register

**Finder.** An independent model that tested the fixes of the readings reader. One empty row or import cell voided 720 of 2,160 hours after a tariff column had ended, and the forecast failed.

**Cause.** An empty cell without an import value beside it became a missing sample. That counted as a stated outage, which has no limit of 7 days.

**Fix.** An empty cell has its own NaN, which a register drops before its edges are examined. The table reader cannot drop it, because registers may be recognized later. A first version used a field, which enlarged each sample from 24 to 32 bytes.

**Test.** `TestEmptyRowDoesNotMarkAnAbsentRegisterAsMissing` found missing hours without the fix. `TestEmptyRowDoesNotHideAnUnavailableRegister` checks that a stated outage remains.

**Cost.** Empty import cells beside an export register now fall under `ChannelWhoseRowsStopCountsAsZero` too.
