# A backup delayed a forced keyring on a slow link

**Finder.** An independent model that tested the fixes of the operator's tools. At 128 kbit/s with a queue of 200 KB, no replica confirmed the keyring of `--restore --force-keyring`.

**Cause.** The check uploaded the backup for 5 s, and its queued bytes used up the keyring's timeout.

**Fix.** A forced check, whose verdict is ignored, omits the backup, and asks to discard the models in its place. A first version sent only the task, whose refusal made the check wait 5 s for a silent replica.

**Test.** `TestForcedCheckUploadsNoBackup`.

**Cost.** None.
