# The TypeScript client could upload under an unsynced charge

**Finder.** An independent model that read the takeover's fix. It was not reproduced on a disk.

**Cause.** A process that ends between the rename of its state and the directory's sync leaves a pending upload whose charge is not durable. The next one sent that upload, so a power cut could then undo the charge.

**Fix.** `Storage.takeOver` syncs the directory before it reads the state.

**Test.** `a takeover syncs the state that an earlier process has only renamed` fails without it.

**Cost.** One fsync per `contribute`.
