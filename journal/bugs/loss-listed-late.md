# `status` listed a loss late

**Finder.** A model that tested losses of state saw it once. A script that emptied two of a shard's three disks, and then ran `operator wait` and `status`, got no
loss in five of six trials.

**Cause.** `status` lists the coordinator's records, and the coordinator learns of a shard's loss by polling. `operator wait` asks the replicas directly, so it returned
before that poll. The coordinator's own loss is recorded only once every shard has answered, which can take any time.

**Fix.** Each replica reports the losses that its group has found. `operator wait` returns only when they are recorded, and `status` warns of those that are not.
A loss that only the coordinator's comparison reveals is still listed after the next poll.

**Cost.** The status grows by a few numbers per loss.

**Test.** `TestStatusShowsALossThatAGroupKnowsOf`.
