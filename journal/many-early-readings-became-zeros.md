# Four early readings became zeros

An independent model that tested earlier fixes found this. Four rows dated 60 days early cut a forecast from 14.4 to 2.4 kWh.

## Cause

Only three early rows were skipped.

## Fix

Early rows that span less than an hour are skipped too. A longer span equals the log of a vacant home, and stays open.

## Test and cost

`TestHourOfReadingsBeforeTheClockWasSetIsSkipped` and `TestKnownIssueClockThatIsSetLateCountsAsIdle`. A log that really pauses for a day within its first hour loses that period, with a warning.
