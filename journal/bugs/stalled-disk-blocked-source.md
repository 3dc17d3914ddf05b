# A stalled disk blocked the source of the readings

**Finder.** An independent model that tested the clients. It froze the file system of the state directory.

**How it showed.** The source waited after 95 KB, although the manual promised that it never does. A logger that waits misses readings.

**Cause.** The spooler read on only after a write had failed or succeeded, and its checkpoint was on the same disk.

**Fix.** Writes run beside the reader, and the checkpoint is in memory. A first version kept 4 MiB on the heap and then let the source wait, which [lost rows and still broke the promise](spooler-lost-its-backlog.md).

**Test.** `TestSourceDoesNotWaitForAStalledDiskAndLosesNoRow`.
