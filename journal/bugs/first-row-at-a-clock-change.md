# A first row that ended at a clock change counted for the adjacent hour

**Finder.** An independent model that reviewed the limits found the first case. A developer found the other two while fixing it.

**How it showed.** With ends of intervals, UTC offsets and no `--time-zone`, the row `2022-10-30T02:00:00+01:00` counted for 01:00 instead of 02:00 in three cases: as the first row; after an outage
since the previous winter, with `--interval-minutes`; and in a sparse channel, where it also moved the other channels' energy of that hour.

**Cause.** An interval that ends at a clock change starts with the earlier offset. Only the previous row of the same channel could show that, and without one the row's own offset counted.

**Fix.** The previous row may be that of any channel. If there is none, or it is six days old, the row is skipped if any zone has changed to its offset at that instant. 83 zones have all such changes since 2010.

| Option | Result |
|---|---|
| Skip every first row | Each file of ends would have an hour less than the same file of starts |
| Skip it on weekend nights | That is a guess at the database, and still hits files that start at midnight on a Sunday |
| Take the earlier offset of the matching zone | Lagos has Berlin's winter offset and no change, so its hour would be wrong |

**Cost.** A right first hour is missing at about 60 pairs of an instant and an offset a year, if the change was that of another zone. A meter does not warn of it, because after a trim its history has that hour.
A change that the program's database lacks is not recognized, as with `--time-zone`.

**Tests.** `TestFirstRowThatEndsAtAClockChangeGivesNoWrongHour`, `TestEndAtAClockChangeAfterAnOutageOfMonthsGivesNoWrongHour` and `TestSparseRowThatEndsAtAClockChangeTakesTheOffsetOfAnotherChannel`.
`TestListedZonesHaveEveryClockChange` compares the list with the database of the Go toolchain.
