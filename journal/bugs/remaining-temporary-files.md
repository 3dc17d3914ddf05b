# Some temporary files of killed processes still stayed

**Finder.** The model that wrote [the first cleanup](abandoned-temporary-files.md) listed them: that of a witness, and that of a path which is never written again, such as a backup with a date in its name.
A shard that was killed between creating and unlinking an overflow file also left an empty one.

**Cause.** A writer removed only the files of its own path, and the witness and the shard did not use that writer.

**Fix.** Both now call the cleanup. It also removes the unlocked temporary files of other paths in the directory once they are an hour old. It recognizes them [by their suffix](cleanup-removed-foreign-files.md).
The age protects the few writers that take no lock. A file stays if the program never writes to its directory again.

**Cost.** One more directory listing for each start and each overflow file.

**Tests.** `TestReplacementRemovesOldTemporaryFilesOfOtherPaths`, `TestWitnessRemovesTheTemporaryFileOfAKilledProcess` and `TestUnlinkedFileReplacesThatOfAKilledProcess`.
