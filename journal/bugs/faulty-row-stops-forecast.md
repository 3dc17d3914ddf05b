# One faulty row stopped a meter's forecasts

## How it showed

Independent models that tested the readers and the clients put one faulty line into a meter's file: a row cut inside quotes or after
its first cell, a cut header or NEM12 record, a log message, one `24:00`, a value in the skipped spring hour, or a first row with a
cut meter ID, another decimal mark or no offset. The meter reported `readings_unreadable` until someone edited the file. So it did
for 17 rows between the intervals' bounds, which were 0.6% of the file.

## Cause

Only some errors counted as a faulty row. Others were taken as evidence about the whole file after one occurrence. An open quote
absorbed the following lines. The first row fixed the meter and the notation, so all valid rows looked faulty.

## Fix

- The CSV parser gets one line at a time, so a quote ends with its line.
- Tables and NEM12 share one counter of faulty rows. A cut header and a contradicting column count as such rows.
- If too many rows fail, the file is read again without each row that decided a part of the notation.
- A title, `24:00` and a time in the skipped hour refuse a growing file only with further evidence, which docs/readings.md lists.
- One pass finds all rows between the bounds, and their limit is proportional.

Skipping every faulty NEM12 record was wrong. A cut 300 record can absorb the next 200 record and still parse, and the export of
that day then replaced its import. The test that cuts a line at every byte showed this. Such a line now makes the channel unknown.

## Cost

A file that is refused for its faulty rows is read once more for each deciding row, usually one to three. An hourly file that ignores
daylight saving is accepted with a warning from spring until autumn, since its one row in the skipped hour looks like a faulty one.
A number that is cut inside the file and still parses cannot be detected. Together with the checks for misread files, reading 932,154 rows
takes 1.13-1.18 s of user time instead of 0.86-1.06 s (three alternating runs on a busy machine).

## Test

`TestGrowingFileSurvivesAnyTruncatedLine` and `TestGrowingFileSkipsFaultyRows` in `internal/forecasting/readings`.
`TestGrowingFileRefusesChangesOfMeaning` checks what must stay refused.
