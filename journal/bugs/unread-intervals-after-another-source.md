# Unread readings of AddReadings were not used after a change of the source

An independent tester of the spool and the readers added ten days, and then ran the meter on standard input. Those 240 hours were missing, because the worker read the table only beside a log of intervals.

The worker now merges them once into the current history, also for a file. The series records their digest, so a restart does not undo the new source's corrections. If it already has later hours, they only fill its gaps.
A meter without `--time-zone` cannot assign them to local hours, and asks for that option. `TestUnreadIntervalsCountAfterAChangeOfTheSource` and `TestFormerIntervalsWaitForATimeZone` show it.
