# A killed `authority init` could not be repeated

**Finder.** The model that fixed [a failed `authority init`](failed-authority-init.md).

**Cause.** The command refused a directory with any of its four files, and removed them only after a failed write.

**Fix.** It writes the trust file last, and continues after the files that an interrupted run has left: the empty states, and then the key. It overwrites nothing.
Discarding a trust file without a key was rejected, because the key of an authority in use may only have been moved away.

**Test.** `TestCreateCanBeRepeatedAfterKill` and `TestCreateRefusesAuthorityWithMissingFiles`.
