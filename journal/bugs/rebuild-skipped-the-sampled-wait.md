# A rebuilt cluster did not wait for a sampled fleet

**Found by** an independent model that tested demand.

**How it showed.** Three rounds opened with a third of their meters, and training halted.

**Cause.** The wait followed from the previous task, and a cluster without one took that for an unsampled task.

**Fix.** A backup records that its meters sleep. A cluster that has lost its task waits if the backup says so, or if the new task is sampled and is not the authority's first.

**Test.** `TestRebuiltClusterWaitsForTheRefreshOfASampledFleet`.

**Cost.** A new cluster whose first task is sampled and has a number above 1 waits an hour too.
