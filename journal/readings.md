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
