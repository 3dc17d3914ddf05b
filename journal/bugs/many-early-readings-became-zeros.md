# Four early readings became zeros

An independent model that tested earlier fixes found this. Four rows dated 60 days early cut a forecast from 14.4 to 2.4 kWh.

## Cause

Only three early rows were skipped.

## Fix

Early rows that span less than an hour are skipped too. A longer span equals the log of a vacant home, and skipping it would discard all history before any outage.

Such rows stay, but a period of over a day in which no register of the meter has a reading is now missing, with a warning. A limit on each register's own idle time would
have been simpler, but tariff and export registers are idle for days or months.

A clock that is set forward by at most a day **stays open**: the import register of a solar home is idle for that long.

## Test and cost

`TestHourOfReadingsBeforeTheClockWasSetIsSkipped`, `TestDaysThatTheClockSkipsAreMissing`, which had three days of zeros without the fix, and `TestKnownIssueClockThatIsSetLateCountsAsIdle`.
A home that really uses nothing for over a day, and logs only changes, loses that period (`TestKnownIssueHomeThatIsIdleForOverADayHasGaps`). The early rows keep their wrong dates, so the warning advises deleting them.
