# A read-only state directory was not reported

**Finder.** An independent tester of the clients. The meter could save nothing, and `meter status` exited 0.

**Cause.** Every problem reached the status through a file on the same disk.

**Fix.** The status has `disk_read_only` if the file system's superblock is read-only. It ignores the flags of the mount, because a monitor may have a read-only one of its own.

**Test.** `TestOnlyAReadOnlySuperblockIsAProblem`.
