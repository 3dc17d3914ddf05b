# The warning about an unsaved keyring outlasted its remedy

**Finder.** An independent tester of the operator's fixes. With `server.pem` on a read-only volume, every `operator task` asked to replace the replica's trust file, also after that was done.

**Cause.** `lacksCopy` ignored the keyring in the trust file, which outlasts a rebuild too.

**Fix.** The replica warns only if neither file has the keyring, and the remedy names the restart that reads the trust file.

**Test.** `TestAdoptedKeyringSurvivesAnEmptiedDataDirectory`.
