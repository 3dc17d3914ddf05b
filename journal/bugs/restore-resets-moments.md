# A restore resets the optimizer's moments

**Finder.** A model that read the code. A backup holds Adam's moments, and the restored task starts with them at zero.

**Finding.** The restore loses nothing. It needs a new task, and every new task clears the moments and their step count, because it starts the warm-up of the
learning rate again and may have another clip norm or noise. The restored optimizer equals, byte for byte, the one with which an intact cluster starts that task.
Keeping the moments only after a restore would make the two differ, so the code is unchanged, and the manual now names the moments.

**Test.** `TestRestoredTaskStartsLikeOneOnTheIntactCluster`.
