# A stalled log could show how much a learner had logged

**Finder.** Two independent testers, by reading. It was not reproduced on the programs.

**Cause.** The worker, with up to 4 KiB from each training, writes to the meter's standard error. Once that was full, the meter blocked at its next line, which a server can see.

**Fix.** The process that uses the network queues its lines, with the servers' writer, and never waits for the output before its exit.

**Cost.** It keeps up to 1 MiB of lines, and loses them at a kill. The first write that blocks can hold the Go runtime's only processor for some milliseconds.

**Test.** `TestLogWriterWithoutTimeoutNeverWaits` covers the writer, and no test its use in the meter.
