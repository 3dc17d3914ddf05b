# A full disk blocked the source of the readings

**Found by** an independent tester of the clients.

**How it showed.** Its write blocked after 64 KiB for as long as the disk was full.

**Cause.** The spooler retried on the goroutine that reads the input.

**Fix.** It goes on reading into a backlog of 4 MiB, and logs how many rows it has dropped beyond that. It waits only while writes succeed, so a fast backfill loses nothing.

**Test.** `TestSourceDoesNotWaitForAFullDisk`.

**Cost.** Up to 4 MiB of memory while the disk is full.
