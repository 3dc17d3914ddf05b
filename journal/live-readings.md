# Live readings, and a meter inside another program

## Problem

A gateway has its readings in memory, not in a file. The process that uses the network must not see them, and the worker that may is stopped
except for 0.5 s in every 30 s, and for up to two hours while the meter holds a key share.

## Getting the readings to the worker

| Design | Result |
|---|---|
| The worker inherits standard input | Rejected without a build. A pipe holds 64 KiB, or about 1,800 rows, so the source would block, and a restart would lose the pipe's rows. |
| The meter forwards the rows | Rejected. Its timing and its heap would depend on the readings. |
| A spool file that the source, or a third process, appends to | Chosen. The worker needs no second reader, and the rules for rotation, duplicates and faulty rows apply unchanged. That lost readings, so [the spool is now a log](spool-as-a-log.md). |

The worker parses the whole file after each change, so the spool must stay short. Dropping rows by size alone would lose the start of a backfill: 400 days of minutes
are about 30 MB. The worker therefore records how much it has stored, and the writer drops only that. The worker takes no lock, because it may be stopped while it holds one.

The header is recognized by its time columns alone. With the reader's full test, an ambiguous value column would have kept the file from existing, and the meter out of
rounds, so a server would have learned something about the home's channels.

## Embedding

| Design | Result |
|---|---|
| Run the protocol in the vendor's process | Rejected. Heap erasure needs `GODEBUG` at start-up, and the vendor's own work on the readings would share a garbage collector with the network. |
| The vendor calls a function first in `main` | Rejected. Without the call, every child would run the whole application. |
| The package's `init` takes over the child | Chosen. It cannot be forgotten, and fewer of the vendor's initializers run. The mark is an argument, because a learner would inherit an environment variable. |

`Reading` first had its own start and end. Random lengths made the reader refuse the spool for good, and hourly rows on top of quarter-hourly ones gave
2.75 kWh for hours of 1 or 2. The interval is now part of the configuration, so readings cannot overlap.
