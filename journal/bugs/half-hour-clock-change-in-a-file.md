# A clock change of half an hour put 90 minutes into one hour

An independent tester of the clients found this for `Australia/Lord_Howe`. The reader's hours follow the zone's offset, so the shortened hour overlapped the one before it, and got the energy of both.

Both hours are now missing. `TestHalfHourClockChangeGivesNoWrongHour` shows it.
