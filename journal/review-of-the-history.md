# Review of the history's second format

A model that had written none of the code ran the programs as processes, and compared the stored hours with its own sums.

| Input | Cases | Result |
|---|---|---|
| Upgrades from 39375743 with 380 days and three restarts: files, streams and `AddReadings` in seven zones, with and without `--time-zone` | 11 | No stored hour was lost or shifted. Lord Howe's two hours with a change of 30 minutes differed from the sums, as they did before that format. |
| A change from `AddReadings` of either release to a file or stream of a register | 4 | All hours were right. |
| Growing input with four intervals, and sparse registers in streams and a rotated file | 5 | All hours were right. |
| Streams with a wider or a repeated header | 11 | [Four cases had missing hours](bugs/header-taken-for-a-torn-row.md), which is fixed. |
| A file that is rotated every 45 minutes around a clock change | 4 | The repeated hour has the value of one occurrence instead of their mean, which is open. |

Of three new limits, one holds: corrections at regular steps can equal an export of longer intervals. The next row's cells could reveal a wider header after a torn row, so that is an open bug.
Format 1 has the offset of the last hour, so a change of the zone at the upgrade is a limit only if that offset stays the same.

The new tests passed 15 runs under the race detector on loaded cores. The test of a later format still wrote version 2, and now writes 3.
