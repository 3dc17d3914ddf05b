# A killed export could mix two exports

**Finder.** A model that fixed the export's failed writes, by reading the code.

**Cause.** The new files were renamed over the old ones one by one, so a kill in between left a directory that looked complete.

**Fix.** Once all new files are synced, the export removes the old ones, slot 0 first, and renames the new ones, slot 0 last. A kill in that step
now leaves an incomplete export that lacks slot 0. An atomic exchange of directories was rejected, because the directory may hold the user's other files.

**Test.** `TestInterruptedExportDoesNotMixTwoExports`.
