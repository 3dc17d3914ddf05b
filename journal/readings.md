# Reading meter files

## Problem

A misread file is worse than a refused one: a wrong unit or date order still trains and forecasts, and no server can
notice, because none sees the readings. The reader also runs on a meter with 32 MiB.

## Ambiguity

Three rules were possible: guess, always demand a flag, or use evidence from the whole file and demand a flag only when
there is none. The third is implemented. The difficulty is that the evidence may come late in a stream.

- **Date order.** Twelve days of 5-minute rows can precede the first day above 12, more than a fixed prefix holds.
  Exchanging day and month in stored samples fails for `24:00` and for rows that hold a whole day. The reader assumes
  day-first and restarts once if a date contradicts that. A pipe cannot restart and gets the message for `--date-order`.
- **Decimal mark.** `1,234` is read as a decimal at once, and the file is refused at its end unless some value, such as
  `0,234` or `1,5`, proved the mark.
- **Interval.** The shortest step alone would read a change from 60 to 30 minutes as alternating gaps, and would halve the
  energy of power values. More than 12 equal longer steps in a row are therefore refused.
- **Registers.** A series that never decreases is refused unless `--values` says what it is.
- **Not detectable:** end timestamps under a neutral column name, and a wrong zone when no skipped hour has a value.

## What generated variants found

Five files (long CSV, NEM12, Green Button, Fluvius, Low Carbon London) were rewritten in 237 ways, as spreadsheets and
editors save them. The first version passed its own tests and all eight utility samples, and still misread five variants
silently:

| Variant | Misread | Fix |
|---|---|---|
| `energy(kWh/hh)` written as words, with `k Wh` | Wh: 0.119 kWh instead of 119.335 | Units match as patterns, the longest first |
| One row's meter ID in another case, decomposed, full-width or with a period (four variants) | A third meter | IDs are compared after NFKC and lower-casing |

Review of the first finding showed three more of its kind: `w/` read as watts, `EUR/kWh` as a value column and `mWh` as
MWh. After the fixes no variant with unchanged content gives a different result. One ordinary form is refused: a NEM12
record type written as `3.00E+02`, which the format does not allow. Fuzzing (4 million inputs) found nothing.

## Memory

Rows may come in any order, so values are kept until the end of the file, 24 bytes each. I expected that to fit a meter.
It did not for 5-minute data: slice growth and the garbage collector triple the live size. Peak resident memory of
`readings inspect`, three runs each, on a busy AMD EPYC virtual machine:

| Import and export at 5 minutes | All values kept | `GOMEMLIMIT=20MiB` | Last 400 days kept |
|---|---|---|---|
| CSV, 2 years | 33-40 MiB | 29-30 MiB, 1.7 times the time | 26-31 MiB |
| NEM12, 2 years | 35-36 MiB | 25-26 MiB | 25-27 MiB |
| CSV, 10 years | 146 MiB (one run) | not tried | 29-31 MiB |

A meter trains on a year, so it keeps 400 days and drops older values whenever a slice is full. That bounds the memory for
any file length, though with little margin at 5 minutes; 15-minute data takes 16 MiB. A float32 value would shrink a sample
to 16 bytes, but cannot hold a register of 35,287,803 Wh. Summing into hours while reading would be smaller still, but
could not tell duplicates from new values or name both lines of a conflict. Neither was built.

## Speed

About 1.3 million rows a second. In a profile, timestamps take a third, `encoding/csv` a fifth and slice growth a seventh.
Reading is not on a round's critical path, so only one change was made: skipping the rows of unselected meters before
parsing them cut `--select-meter` on 8.8 million rows from 6.6-7.1 s to 2.5-2.6 s.

## Files from the field

The first release was then tried on 24 files modelled on bug reports and real exports (`testdata/field`). It misread six
without a message and refused the other 18. Generated variants had missed them all, because a variant changes how a clean
file is written, and these files differ in what the columns mean. The rules above for intervals and registers were replaced.

| Kind | Options | Choice |
|---|---|---|
| Register with a dropout | The test "never decreases" fails at one zero. Counting increases against decreases would refuse a daily sawtooth, which is what test data looks like. A home's interval values are never above 50 kWh and within 1% of each other | The last test reads the file as a register. Weaker evidence is refused, and a sawtooth gets a warning |
| Dropout or reset | The longest non-decreasing subsequence discards one side of a meter replacement. After a dropout the register jumps back; after a reset it climbs | The jump decides. Both leave a gap |
| Unused export column | Subtracting every column named "generation" is wrong when the other column is grid import. A warning is lost in a meter's log | Subtract if a net column confirms it; otherwise refuse, with `--ignore-column` as the way out |
| Gas rows | Skipping any row with the word "gas" drops the customers of British Gas, and homes with `heating=gas` | Skip only if the column's name says that it gives the commodity. Refuse if another column names both |
| Changed interval | Four equal longer steps arise by chance about twice a year in half-hourly data with 10% loss (an estimate) | 13 steps, or 3 at an end of the file, so that a growing file adapts within three rows |
| Jitter | Rounding to 5 minutes breaks 6- and 12-minute intervals, and rounding down breaks `00:29:59.997` | Keep the seconds, estimate the phase as a circular mean, and move to the nearest bound |
| Windows-1252 | Detection from a prefix misreads a file whose first non-ASCII character comes late | Refuse, and take `--encoding`. The full encoding index added 560 KB of Asian tables to a binary that a meter maps, so only single-byte encodings are offered |
| Weather in UTC | The offset alone cannot tell London in winter from Berlin | Convert to `--time-zone`, and refuse without it |

Mistakes on the way:

- The test for `00:00` as the end of the same date asked whether all neighbours are near the next midnight. That was
  vacuously true for 10-second data, whose neighbours round to the same minute.
- With lax quotes, the title `Meters, "batch" 4` absorbed the header. Each line above the header now gets its own parser.
- A dropout in an export register counted as zero export, since an absent export row does. Register gaps now void their hours.
- The checks on each row made 3.5 million rows take 3.5-3.7 s instead of 2.7-3.3 s (user time, three alternating runs).
  Parsing RFC 3339 by position gave 2.7 s against 3.1-3.2 s, but left local times 18% slower. One positional parser for both
  forms equals the first release on each: 3.0-3.2 s against 3.0-3.2 s, and 0.75-0.83 s against 0.73-0.82 s for a million rows.

The variant generator then wrote 345 variants of five readings files, a weather file and an enrollments file. None with
unchanged content gave a different result. It showed that a row of units under the header, and a total under weather, were
refused; both are now skipped.

## New files of the same kinds

A generator that was written from the manual alone, before reading the code, made 406 readings files with known totals and 58
weather files. 108 and 23 of them were refused, differed from the expected result or had gaps; 32 and 7 still do, none by a misread. These gave a wrong result with exit status 0:

| File | Misread | Fix |
|---|---|---|
| A register replaced halfway; a counter that restarts daily | 720,836 kWh instead of 43; 486 instead of 42. Both had a warning | Refused without `--values`. A sawtooth with even steps still only warns, because generated profiles look like that |
| End times such as `00:59` | Every interval a minute early | The last minute of an interval counts as its end |
| `UTC` in a `timezone` column | An hour off, in weather too | The cell gives the offset |
| Six or eight longer intervals in the middle | Gaps, and 12% of the energy of power values lost | 6 steps prove an interval instead of 13. With 10% loss, that arises by chance about once in 100 years of half-hourly data (an estimate) |
| A ZIP archive with a `.txt` and a `.csv` table | The first was dropped | A text member is data if a third of its start is digits |
| Weather with `date` and `hour` columns | All sunshine at midnight | The column is read, and several rows a day without times are refused |
| Weather with an overlap | The repeated hours weighed double | Rows are averaged by hour first |

Day rows of 92 or 100 values, numbered day columns, NEM12 without a 900 record, irregular registers and Open-Meteo exports with
several tables had been refused and are now read. For an irregular register, taking the nearest reading to each bound would
move up to half a step of energy between hours, so it is interpolated.

Still refused, with the cause: a zone's abbreviation after a timestamp (`CET`), hours written as `100` to `2400`, NEM12 rows without
a quality flag, nested archives, and a temperature without a unit.

## Guesses that misread files

Six more field files (25 to 30) and six reported inputs were misread or refused. Most misreads came from the rules in the two sections
above: each had been written for one file and matched others. The rule since then is that a word alone never drops a row.

| Kind | Options | Choice |
|---|---|---|
| `type=L`, `Heat` or `G` dropped homes | Removing the skip would refuse file 03, whose `Type` is `Elektriciteit` or `Gas`. Keeping a list of safe words fails for `type=Gas` as a home's heating | Skip only if one electricity meter remains and the column has no other word. Refuse the rest. Two homes, `Electric` and `Gas`, still cannot be told from file 03, and get a warning |
| The remedy `--channel-column heating` dropped homes | It also displaced a real channel column, and left `E` without a direction | A new option, `--skip-rows COLUMN=VALUE`. Each message states when its options apply, and a table test runs each one and checks the total |
| `--export-column Net` gave 0 kWh | A net column is never export | It only confirms the other columns, and a difference suggests `--import-column Net` |
| `has_solar` refused as generation | "Constant per meter" would identify a property, but needs state per meter and also matches generated profiles | A short list of words for columns about the home. A name with a unit of energy is never exempt |
| Gas meter with rows in m³ and in kWh | Skipping such a meter drops the electricity of a file whose ID is the customer's | Refused, with `--skip-rows` for both cases |
| Idle tariff register: 18 hours missing, 0.259 kWh lost | Interpolating every step hides outages. The largest short step as a limit grows with one fast charge of a car | A long step is idle time up to 0.5 kWh or twice the mean step. The same fault at regular timestamps lost 22 of 24 hours in a test |
| Hours 1:00 to 24:00 | Without a change of the clocks these were read an hour late, silently. Inferring end timestamps lets one stray row shift a growing file | Refused with `--timestamps end`; in weather, with a column name |
| `Time (UTC+01:00) Amsterdam` | Reading every named offset as local time breaks files in Australian market time | Local only if the name has a place, whose standard offset must be the zone's |
| `2025061600` | Every such date is also a Unix time between 2030 and 2036 | The first timestamp decides. A Unix file of those years whose first value is also a date is refused at the first that is not |
| UTF-16 without a byte order mark | Detection | Refused, and `--encoding` accepts it |

Open-Meteo's documentation says that radiation "is averaged over the past hour", and its maintainer confirms that 08:00 is the mean of
07:00 to 08:00. Field file 22 had been written with the opposite convention, so its radiation was
moved by one row. After the shift the last day, which is tomorrow's forecast, has only 23 hours. Its mean would be 4% high, so the last
hour repeats the one before.

The variant generator wrote 1,637 variants of 32 files. Three with unchanged content gave a different total, 100.750 kWh instead of
100.905: a channel spelled `ELLM` in one row became a second register. With interval values, a repeated row then counted twice. While
normalizing the names I found a worse fault that no variant shows: the normalized forms of `A+` and `A-` were equal, so
`--import-channel A+ --export-channel A-` added the export (96 kWh instead of 48).

The aim was to end with no more code than before. It was missed by about 300 lines, since the remaining guesses are each needed by a
field file or by files that are read today. Speed is unchanged: 932,154 rows take 0.79-0.91 s of user time against 0.89-0.92 s (three
alternating runs).

An independent check then found that the rule for `Time (UTC+01:00) Amsterdam` was itself a guess: it took any word after the offset for
a place, so `Time (UTC+01:00) no DST` was read as local time, an hour early in summer. Only the city of `--time-zone` now means local
time, and other text is refused. The check also read `2506160000` as a Unix time in 2049, and lone columns named `2.8.0`, `A-` or
`Ertrag` as consumption. All of these are refused now. A word list cannot cover every language, and refusing every unknown name would
break files that are read correctly today, so a name that is recognized only by its unit gets a warning.

## A growing file

A meter must stop loading when its time ends. Checking the context at each read left stretches of 16 ms, which I had expected
in the sort. They were the copies of a growing slice, with their page faults. A channel now gets its expected capacity at once
when it passes 4,096 values. The longest stretch is 1.4 ms for 400 days at 5 minutes (`BenchmarkCancellationLatency`).

A row dated years ahead used to move the 400-day window past every real reading while the file was still being read. The window
now follows the fourth-latest row until the end of the file shows whether the last three are isolated.

A last line without a line break could be accepted if it parses, but `0.4` may be the start of `0.412`. At first it was always
skipped, which cost a file saved by an editor its last reading for good, and started the forecast a day early. It now counts
once the file has been unchanged for 5 seconds. A writer that pauses longer does little harm, since its next write reloads the file.

Peak resident memory over three loads with `GOGC=25`, of which 15 MiB is the mapped binary: 20 MiB for a year at 30 minutes,
and with import and export, 23 MiB for two years at 15 minutes, 28 MiB for ten years at 5 minutes and 27 MiB for two years at
1 minute. The last needs the limit of 131,072 values a channel; 400 days would be 26 MiB of samples alone.
