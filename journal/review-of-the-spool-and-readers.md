# Review of the spool and the readers

A model that had written none of the code ran the programs as processes, and compared the stored hours with its own sums.

| Input | Cases | Result |
|---|---|---|
| Streams of up to 380 days: reversed, shuffled, replayed in local time, with late channels, registers, corrections, other headers, kills, a full disk and an erasure | 14 | Seven had wrong or missing hours. Six are fixed: [headers](bugs/header-change-inside-a-stream.md) and [late rows](bugs/late-rows-looked-like-longer-intervals.md). One loses three rows after an outage, and is open. |
| Upgrades from 39375743 with 100 or more unread days, streamed and added, the latter with 25 kills | 2 | All 11,064 hours were right. |
| 20 kills, each followed by a torn or zeroed end of the log, streamed and added | 2 | All 5,760 hours were right. |
| A change from `AddReadings` to a stream | 1 | Unread readings are not used, which is open. |
| A file that is rotated and trimmed at random rows | 1 | All 960 hours were right. |
| Readings files with zones, time columns and units, against 39375743 | 116 | [Units](bugs/typographic-units.md) and [names of zones](bugs/common-zone-names-refused.md) are fixed. |
| Weather files and totals | 30 and 13 | [Quality columns](bugs/quality-columns-of-weather-and-totals.md) are fixed. |
| Variants of one file, as spreadsheets save it | 50 | None was misread. |

After the fixes, both model tests, which lose unsynced writes, passed 151 further seeds. No real power cut was tested.

These were not followed up:

- A rotated file has no earlier rows to join, so corrections at regular steps can still replace stored hours, with a warning about the interval.
- A second header that shares its line with a torn row is skipped as damaged, even if its columns differ.
- `forecast --total` ignores a `start` column beside `timestamp`.
- `Load kW Hour Avg` is read as kWh, where 39375743 read it as kW.
