# A rebuilt coordinator reused a version beside an intact shard

**Finder.** An independent model that tested the fixes of lost data. It bootstrapped all replicas of the coordinator on new machines and published the
existing task file. All servers then served version 1.1 with other content, and no loss was reported.

**Cause.** A coordinator without a task ignored its shards' versions. With a task, it compared only revisions, which the operator's commands had raised.

**Fix.** A shard that has a version proves a loss to a coordinator without a task too, which then requires a later task. The first task is published
only after a shard is added and all shards have been compared. As after any other loss, training then needs `operator resume`.

**Test.** `TestRebuiltCoordinatorRefusesTheTaskOfItsShard` and `TestFirstTaskWaitsForACheckOfTheShards`.
