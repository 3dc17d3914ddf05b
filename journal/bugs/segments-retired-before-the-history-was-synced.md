# A new worker could retire segments before the history was durable

**Finder.** An independent model that read the worker's code. It did not show on a real file system, since the journal of ext4 keeps the order of renames.

**Cause.** A worker that is killed between the rename of `history` and the sync of its directory leaves a file that its replacement takes for durable. That one marked the segments as merged, and synced only the spool's directory. A power cut could then keep the marks and lose the history.

**Fix.** The state directory is synced before the first mark.

**Test.** `TestNoSegmentIsMarkedBeforeTheStateDirectoryIsSynced`.

**Cost.** One sync for each segment of 1 MiB, inside a window.
