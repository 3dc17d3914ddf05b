# The spooler's syncs delay the meter's

**Finder.** Independent models that tested the clients.

**How it showed.** On ext4 with 40 ms per flush, two atomic writes like those before an upload took 333 ms on average beside an idle spooler, 343 ms at one row a second, and 440 ms at four. Four real meters on a busy machine showed no difference in five rounds.

**Cause.** The spooler syncs each row when it arrives. `AddReadings` and a logger with its own file do the same, in programs that the meter does not control.

**Options.** Holding rows until a window loses up to 30 s of them in a crash, or two hours on a key holder. Deferring only the sync risks those rows in a power cut, and leaves the file system's own commits. Neither helps against the other writers. A fixed duration for the meter's writes would cover all of them, but has no bound on such disks, and every write before a message would pay it, including a key holder's on the path of the receipts.

**Attempt.** An independent model built a spooler that does not sync its appends. In 20 samples each, the two writes then took 336 ms both beside an idle source and at four rows a second, against 338 and 476 ms with the syncs.
It was not kept: it loses the last rows in a power cut, the kernel still writes them back at times that depend on them, and the other two writers remain. A fixed duration of 600 ms would have covered every sample of that disk.

**Second attempt.** Only padding covers all three writers and loses no row. A fixed duration would delay every fast disk too, so a script padded each of the two writes to a multiple of the shortest of five idle ones, 165 ms, beside a real spooler.
Each cell has the mean and its standard error in ms over 50 samples, beside an idle source and then at four rows a second. On the second disk, one flush in 20 takes 300 ms.

| Padding | Constant flushes | Varying flushes | Samples above the padding on the latter |
|---|---|---|---|
| None | 337 ± 1 and 441 ± 9 | 429 ± 19 and 591 ± 35 | |
| Twice | 663 and 663 | 691 ± 7 and 777 ± 17 | 15 and 31 |
| Three times | 994 and 994 | 1,001 ± 6 and 1,007 ± 8 | 3 and 6 |

It was not kept. Where flushes vary, the overruns still follow the readings at twice the time, and 50 samples cannot exclude that at three times. Three times makes the two writes as long as the shortest quiet period, so it risks charges without receipts.
The baseline is also a new input that the servers see exactly: a running minimum depends on the readings, and one that is measured during a busy boot stays too long.

Two other designs were rejected on paper, and neither covers a logger. Holding the spool's lock during a round keeps rows in memory and blocks `AddReadings` for as long as a server chooses.
A sync every 5 s, with or without rows, makes 17,000 a day on a card that a quarter-hourly source syncs 96 times.

**State.** A longer padding may still be a fix, so it is an open bug, with `TestKnownIssueSpoolerSyncsOutsideTheWindows`.
