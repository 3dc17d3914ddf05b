# Late rows of a stream replaced whole hours, or were not joined

An independent tester of the spool and the readers corrected one minute in each of several consecutive hours. Their window took the rows for longer intervals, so 93 stored hours got the energy of a few minutes.
Only hours without a value were read again with their earlier rows. The same tester lost an hour that a long backfill had interrupted, and the two hours around a register's late readings.

The worker now also joins the earlier rows before a window changes an older hour by over 0.01 kWh or fills a gap, for an incomplete hour that follows no value, and around the late reading of a register that is not sparse.
An ordinary refresh takes 60 to 70 ms, as before. One with such an hour reads up to 7 MiB more for each group of hours.
`TestLateRowsAtRegularStepsAreNoLongerIntervals`, `TestHourThatABackfillInterruptsIsComplete` and `TestLateReadingOfARegisterCompletesItsHours` show it.
