# A clock change of half an hour shifted the forecast's timestamps

An independent model that tested the clients found this. In `Australia/Lord_Howe`, 22 rows of one day started at half past, because each row started 60 minutes after the one before it.

A row now starts at each full hour of the local clock, so the odd half hour has none. `TestRowsStartAtFullHoursAfterHalfHourClockChange` shows it.
