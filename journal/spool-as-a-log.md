# The spool is a log, and added readings keep their intervals

## Problem

The spool was one CSV file that the writer trimmed by position, and that the worker merged like an owner's file. An owner's file is the whole truth about its hours, but
a trimmed log is not. An independent tester lost confirmed readings in four ways without any fault, in one case 150 days with one call.

## Options

The options that say "rejected" were not built.

| Option | Result |
|---|---|
| Keep the file, and never remove an hour for an absent row | Rejected. A correction or a late reading could not change a trimmed hour. |
| Put the intervals into `history` | Rejected. That file is rewritten every hour, and would grow from 86 KB to 2.3 MB or more on a gateway's flash. |
| Segments for every source, which the worker folds into its own table | Rejected for `AddReadings`. Without `Run`, a gateway that repeats its buffer would fill the spool with 1.5 MB of distinct rows. |
| Compact the CSV file by time | Rejected. 400 days of minutes are 30 MB, which the worker would parse after each change. |
| The writer folds its log into a sorted binary table | Chosen for `AddReadings`. The writer already holds the lock. Nothing leaves but replaced values and hours beyond the history's length, so no acknowledgement is needed. |
| Labelled segments that the worker marks as merged after saving the history | Chosen for standard input. Its rows have no meaning without options, and may be registers or channels, so the writer cannot fold them. |
| Remove a segment as soon as it is merged | Built first, and replaced. A correction of an older hour was ignored. Merged segments now stay, and a late row is read again with those that have its hour. |

The formats of `history` and `history-tail` are unchanged.

`AddReadings` still refuses `NaN`. A failed sensor gives that value too, and a repeated buffer would then delete confirmed hours.

## What the model test found

`spool_model_test.go` in the worker compares random adds, repeats, corrections, changed settings, erasures, kills and power losses with a map. It found three bugs of the first versions, and then passed 900 seeds for added readings and 600 for streams.

- The temporary file of a killed writer counted as a sequence number. The gap separated two segments, and the hour between them was lost.
- A killed writer's unsynced batch was folded into the table. After a power loss, the log's earlier rows overrode a part of it. The log is now synced first.
- After two changes of the options, the search for a late row's hour skipped segments that the same refresh was about to mark.

## Cost

These are the ranges of three alternating runs of 39375743 and the new code, on two cores of a loaded virtual machine. A program on the package `meter` timed `AddReadings`, including its own decoding
of JSON. A refresh is the worker's CPU time after one new reading, without a forecast.

| Readings | Measure | Before | After |
|---|---|---|---|
| Added, any amount | One more reading | 0.55 to 0.87 ms | 0.48 to 0.95 ms |
| Added, 2 days of 15 minutes | Refresh | 10 to 12 ms | 6 ms |
| Added, 400 days of 15 minutes | The call; a refresh | 53 to 77 ms; 65 to 87 ms | 37 to 44 ms; 11 to 15 ms |
| Added, 400 days of minutes | The call; a refresh | 784 to 1,037 ms; 53 to 56 ms | 348 to 528 ms; 28 to 33 ms |
| | Days kept; the worker's peak | 79; 17 MiB | 400; 14 MiB |
| Streamed, 2 days of 15 minutes | Refresh | 11 to 13 ms | 13 to 14 ms |
| Streamed, 400 days of minutes | The first load; a refresh | 0.4 to 1.1 s; 52 to 59 ms | 1.1 to 1.4 s; 86 to 94 ms |
| | Days kept; the worker's peak | 79; 17 MiB | 400; 18 MiB |

A stream's refresh reads between 1 and 2 MiB both before and after; these runs ended at different points of that range. Its spool now grows to 26 MiB instead of 2.
