# The spooler's syncs delay the meter's

**Finder.** Independent models that tested the clients.

**How it showed.** On ext4 with 40 ms per flush, two atomic writes like those before an upload took 333 ms on average beside an idle spooler, 343 ms at one row a second, and 440 ms at four. Four real meters on a busy machine showed no difference in five rounds.

**Cause.** The spooler syncs each row when it arrives. `AddReadings` and a logger with its own file do the same, in programs that the meter does not control.

**Options.** None was built. Holding rows until a window loses up to 30 s of them in a crash, or two hours on a key holder. Deferring only the sync risks those rows in a power cut, and leaves the file system's own commits. Neither helps against the other writers. A fixed duration for the meter's writes would cover all of them, but has no bound on such disks, and every write before a message would pay it, including a key holder's on the path of the receipts.

**State.** It is an open bug for the spooler, which [could write at fixed times](../review-of-limits.md#the-second-review), and a limit for the other writers. The test is `TestKnownIssueSpoolerSyncsOutsideTheWindows`.
