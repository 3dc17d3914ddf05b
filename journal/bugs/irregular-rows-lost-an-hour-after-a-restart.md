# The rest of a row removed right hours without evidence

**Finder.** The author of [the earlier fix](truncation-during-a-restart-removed-an-hour.md) reported the irregular rows. An independent model that reviewed it found the other triggers.

**How it showed.** A buffered logger's file was truncated inside a number, and the real meter removed the right hours of the last row that it had read. That happened after a restart with irregular rows,
and also without one if the truncation split an unused column behind the value, or lay directly before the value.

**Cause.** After a restart, the row was a fault unless a gap proved that the rest belonged to a later one. A row also counted as possibly truncated although a separator followed its value. One whose value was still empty did too, and as it gives no sample, the row before it became the fault.

**Fix.** After a restart, the row is a fault only if the next one follows at the channel's shortest stored step, within 10%. A row that continues behind its last required cell is whole, and one without a number has no truncated value.

Real meters read 120 random loggers, each with five truncations, and with restarts, outages and irregular rows. Hours that a register interpolates over a lost row count as wrong.

| Build | Right hours | Wrong hours | Right in 044293f1, and missing here |
|---|---|---|---|
| 044293f1, which never removes such a row | 14,104 | 63 | |
| Before the fix | 14,481 | 46 | 42 |
| With the fix | 14,521 | 48 | 6 |

In the last run, one meter stored nothing while 120 ran at once, probably because it had not read its first file in time. The table has its repetition alone, in which all three builds stored the same 81 hours.

**Test.** `TestRestOfAnIrregularRowRemovesNoStoredHourAfterARestart`, `TestRestOfARowRemovesNoHourWithoutAStoredStepAfterARestart`, `TestRestOfAnUnusedColumnRemovesNoStoredHour`
and `TestValueThatFollowsItsTimestampInTheNextFileRemovesNoStoredHour` fail without the fix.

**Cost.** After a restart, a truncated value among irregular rows stays, as in 39375743. The two further wrong hours above are interpolated over a lost row, as in 044293f1.

**What remained.** There were three cases:

- A whole value lacks only its line break, and the rest belongs to a row that the meter never read. Its hours are removed, because a truncated value before an outage looks the same.
- After a restart, the rest of an unused column removes the hours of its row. So does the rest of a later row if irregular steps match by chance.
- After a restart, a truncated value stays if an outage follows it.

[A stored flag](restart-forgot-whether-a-value-was-whole.md) has since fixed the last two, and replaced the rule of 10%.
