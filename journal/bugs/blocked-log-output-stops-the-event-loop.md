# A replica whose log output blocked kept its meters

**Finder.** An independent model that tested the core froze the file system that held one replica's data and its standard error. The replica
went on announcing its old round, so every meter that drew it stayed there. The rosters fell to 213, 135 and 74 of 320, and training halted.
With the log on another file system, the replica refused requests and every round had 320 meters.

**Cause.** The event loop logs synchronously. Its first line blocked it, before it could mark the replica as unavailable.

**Fix.** `LogWriter` passes each line to a goroutine and waits for it for 100 ms. If the output takes longer, later lines are queued without
waiting until it has caught up. The queue keeps the newest 1 MiB, and a warning counts the dropped lines. The command flushes the queue after the
listeners have closed, at first without a timeout, which [prevented the exit](blocked-log-output-prevented-the-exit.md).

Two simpler changes were rejected. Refusing requests before logging that fact helps only a follower that logs nothing else first. A writer that never
waits loses the last lines before a panic or a kill, even on a healthy disk.

**Test.** `TestReplicaServesWhileItsLogOutputIsBlocked` runs a server whose standard error is a full pipe. Without the fix it never serves.
`TestLogWriterIsSynchronousWhileItsOutputResponds` and `TestLogWriterKeepsTheNewestLinesForABlockedOutput` cover the writer. In the original case,
the frozen replica now answers 503, and three rounds were published with 320 of 320.

**Cost.** One copy and one goroutine for each line. A crash or a kill loses the queued lines. A line is queued whenever another is
still being written, even to a healthy output.
