# Review of the spool and the readers

A model that had written none of the code ran the programs as processes, and compared the stored hours with its own sums.

| Input | Cases | Result |
|---|---|---|
| Streams of up to 380 days: reversed, shuffled, replayed in local time, with late channels, registers, corrections, other headers, kills, a full disk and an erasure | 14 | Seven had wrong or missing hours. Six are fixed: [headers](bugs/header-change-inside-a-stream.md) and [late rows](bugs/late-rows-looked-like-longer-intervals.md). One lost [three rows after an outage](bugs/isolated-rows-before-another-header.md), which was fixed later. |
| Upgrades from 39375743 with 100 or more unread days, streamed and added, the latter with 25 kills | 2 | All 11,064 hours were right. |
| 20 kills, each followed by a torn or zeroed end of the log, streamed and added | 2 | All 5,760 hours were right. |
| A change from `AddReadings` to a stream | 1 | Unread readings were not used, which was [fixed later](bugs/unread-intervals-after-another-source.md). |
| A file that is rotated and trimmed at random rows | 1 | All 960 hours were right. |
| Readings files with zones, time columns and units, against 39375743 | 116 | [Units](bugs/typographic-units.md) and [names of zones](bugs/common-zone-names-refused.md) are fixed. |
| Weather files and totals | 30 and 13 | [Quality columns](bugs/quality-columns-of-weather-and-totals.md) are fixed. |
| Variants of one file, as spreadsheets save it | 50 | None was misread. |

After the fixes, both model tests, which lose unsynced writes, passed 151 further seeds. No real power cut was tested.

A second reviewer reproduced and fixed its leads: [corrections in a rotated file](bugs/regular-corrections-in-a-rotated-file.md), [a header after a torn row](bugs/header-after-a-torn-row.md),
[sparse registers](bugs/late-readings-of-sparse-registers.md), [totals](bugs/start-column-of-totals.md) and [a unit](bugs/hour-beside-a-power.md). Zone cells such as `SGT`, which the zone database lacks, stay refused, and the remedy `--ignore-column` works.
