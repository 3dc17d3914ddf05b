# Regular corrections in a rotated file replaced whole hours

An independent tester of the spool and the readers suspected it. Corrections of the first quarter of consecutive hours looked like hourly rows, and six stored hours got a quarter's energy.

Each stored hour now records its inferred interval, in one byte. Rows of a longer one do not change it, unless their file reaches the last stored hour and ends with that interval, as a new export does. A warning says how to correct the hour.
Removing no hour unless the file has an unchanged one was tried, and kept hours that later rows had proved wrong.
`TestRegularCorrectionsInARotatedFileReplaceNoHour` shows it, and `TestHourlyRowsReplaceTheirOwnHoursAndThoseOfAWholeExport` the corrections that still apply.
