# A truncation while the meter was stopped removed a right hour

**Finder.** The author of [the earlier fix](rest-of-a-row-removed-a-whole-one.md) left it open. An independent model that reviewed that fix found the second trigger.

**How it showed.** A buffered logger's file was truncated inside a value, and the real meter removed the stored hour of the last whole row that it had read. That happened if the meter was stopped during the truncation,
or if it had skipped the row's start for having too few decimals, such as `1.2` of `1.234`.

**Cause.** Whether the last row had a line break is not stored, so after a restart every last row counted as possibly truncated. A skipped line without a line break also counted as such a row.

**Fix.** Only a line that has given a value counts. After a restart, the stored times decide: the rest of the last stored row is followed by the next row, while the rest of a later row leaves a gap in its channel.
A step of over 1.5 times the longest one of the last 65 minutes is such a gap.

| Option | Outcome |
|---|---|
| Store the flag | It is exact, but changes the format of `history-tail` |
| Remove no row after a restart | Every truncated value that has counted stays, as in 39375743 |
| Use the gap without a restart too | A truncated value before an outage stays, although the meter knows better |

**Test.** `TestRestOfAnUnreadRowRemovesNoStoredHour`, `TestRestOfOneChannelsRowRemovesNoStoredHourAfterARestart` and `TestRestOfARowWithTooFewDecimalsRemovesNoStoredHour` fail without the fix.
`TestValueThatATruncationSplitsIsRemovedBeforeAnOutage` excludes the third option.

**Cost.** A truncated value stays if it has counted, the meter restarts before it reads the rest, and the readings have an outage directly after it. That is a case of the [limit for truncated numbers](../../docs/known-issues.md#readings-and-weather).
Irregular rows may show no gap, so [a later fix](irregular-rows-lost-an-hour-after-a-restart.md) has replaced the rule of 1.5 steps.
