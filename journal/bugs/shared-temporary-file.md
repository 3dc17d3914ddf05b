# Writers of one file shared its temporary file

**Finders.** Independent models that tested the operator's tools and the privacy. Two overlapping backups left an empty file after one had
reported success. A private key was written through an existing `NAME.tmp`, and so got that file's mode or went to that link's target.

**Cause.** Every atomic replacement opened the fixed name `PATH.tmp`, and truncated whatever was there.

**Fix.** `vfs.NewTemporaryPath` puts 128 random bits into the name, for atomic replacements, the witness and the meter's reports. The next write
no longer reuses the file of a killed process, so it [removes that](abandoned-temporary-files.md).

**Rejected.** Removing `PATH.tmp` and creating it exclusively would fix the permissions, but one writer could still rename the other's unfinished file.

**Tests.** `TestOverlappingReplacementsLeaveWholeFile` and `TestReplacementDoesNotWriteThroughExistingTemporaryFile`.
