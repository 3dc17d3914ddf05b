# Late readings of sparse registers were ignored, or gave a wrong hour

An independent tester of the spool and the readers found that a late reading left its energy in the hour of the next one. Its fixer then found that a repeated old reading in a rotated file gave the next reading
the energy of all trimmed ones, 1.61 kWh in an hour of 0.80. Both took absent rows for an idle register.

A load is now told each channel's hours in the segments that it omits. A step across one, or across the start of a rotated file, is unknown. So no load has a wrong hour, and a late reading is read again with up to 7 MiB of the segments around it and its two neighbors.
A randomized test then showed that a segment's list of hours lacked its earliest and latest few rows, which the reader had taken for wrong dates. It now has them, and 60 seeds pass.

With 400 days of two registers at one minute, a refresh took 131 ms of CPU instead of 71, the first after a restart 1.1 s instead of 0.1, and the worker 29 MB instead of 25. These are single runs on a busy machine. Other streams took 70 ms instead of 68.
A first design had one list of hours for all channels, and ignored a reading over 2 MiB from its register's neighbors, as `TestLateReadingFarFromItsSparseNeighborsCounts` shows.
`TestLateReadingOfASparseRegisterChangesTwoHours`, `TestLateAndRepeatedSparseReadingsGiveTheHoursOfTheOrderedRows` and `TestLateSparseReadingInARotatedFileReplacesNoHour` show it.
