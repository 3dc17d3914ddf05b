# The spooler's syncs delay the meter's

**Finder.** Independent models that tested the clients.

**How it showed.** On ext4 with 40 ms per flush, two atomic writes like those before an upload took 333 ms on average beside an idle spooler, 343 ms at one row a second, and 440 ms at four. Four real meters on a busy machine showed no difference in five rounds.

**Cause.** The spooler syncs each row when it arrives. `AddReadings` and a logger with its own file do the same, in programs that the meter does not control.

**Options.** Holding rows until a window loses up to 30 s of them in a crash, or two hours on a key holder. Deferring only the sync risks those rows in a power cut, and leaves the file system's own commits. Neither helps against the other writers. A fixed duration for the meter's writes would cover all of them, but has no bound on such disks, and every write before a message would pay it, including a key holder's on the path of the receipts.

**Attempt.** An independent model built a spooler that does not sync its appends. In 20 samples each, the two writes then took 336 ms both beside an idle source and at four rows a second, against 338 and 476 ms with the syncs.
It was not kept: it loses the last rows in a power cut, the kernel still writes them back at times that depend on them, and the other two writers remain. A fixed duration of 600 ms would have covered every sample of that disk.

**State.** Both are possible fixes, so it is an open bug, with `TestKnownIssueSpoolerSyncsOutsideTheWindows`.
