# The spool is a log, and added readings keep their intervals

## Problem

The spool was one CSV file that the writer trimmed by position, and that the worker merged like an owner's file. An owner's file is the whole truth about its hours, but
a trimmed log is not. An independent tester lost confirmed readings in four ways without any fault, in one case 150 days with one call.

## Options

Only the chosen ones were built.

| Option | Result |
|---|---|
| Keep the file, and never remove an hour for an absent row | Rejected. A correction or a late reading could not change a trimmed hour. |
| Put the intervals into `history` | Rejected. That file is rewritten every hour, and would grow from 86 KB to 2.3 MB or more on a gateway's flash. |
| Segments for every source, which the worker folds into its own table | Rejected for `AddReadings`. Without `Run`, a gateway that repeats its buffer would fill the spool with 1.5 MB of distinct rows. |
| Compact the CSV file by time | Rejected. 400 days of minutes are 30 MB, which the worker would parse after each change. |
| The writer folds its log into a sorted binary table | Chosen for `AddReadings`. The writer already holds the lock. Nothing leaves but replaced values and hours beyond the history's length, so no acknowledgement is needed. |
| Labelled segments that the worker removes after saving the history | Chosen for standard input. Its rows have no meaning without options, and may be registers or channels, so the writer cannot fold them. |

The formats of `history` and `history-tail` are unchanged. A stream still cannot correct an hour whose rows have left the spool, which is a known issue.

`AddReadings` still refuses `NaN`. A failed sensor gives that value too, and a repeated buffer would then delete confirmed hours.

## What the model test found

`spool_model_test.go` in the worker compares random adds, repeats, corrections, changed settings, erasures, kills and power losses with a map. It found two bugs of the first version, and then passed 900 seeds of both models.

- The temporary file of a killed writer counted as a sequence number. The gap separated two segments, and the hour between them was lost.
- A killed writer's unsynced batch was folded into the table. After a power loss, the log's earlier rows overrode a part of it. The log is now synced first.
