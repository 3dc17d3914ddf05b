# A backup delayed a forced keyring on a slow link

**Finder.** An independent model that tested the fixes of the operator's tools. At 128 kbit/s with a queue of 200 KB, no replica confirmed the keyring of `--restore --force-keyring`.

**Cause.** The check uploaded the backup for 5 s, and its queued bytes used up the keyring's timeout.

**Fix.** A forced check, whose verdict is ignored, sends only the task.

**Test.** `TestForcedCheckUploadsNoBackup`.

**Cost.** None.
