# A forgotten task's file reused its versions

**Finder.** The model that fixed [the reuse of versions after a loss](versions-reused-after-loss.md). If no surviving server knew that a task had been published, its file was
accepted again, and its versions got other content. An intact shard did not prevent that if it was down while the coordinator served the task's first version.

**Cause.** Nothing told an old task file from a new one.

**Fix.** A policy has the time of its first signing. After any recorded loss, the coordinator accepts a later task only if it was signed after the record. A cluster that is
rebuilt entirely records no loss, so `operator task` also notes each accepted policy beside the operator's trust file, and refuses one that the cluster has forgotten since.

**Rejected.** A random challenge that the authority signs needs no clocks, but the operator would have to carry it to the offline machine, and a rebuilt cluster would have to
demand it in every first deployment, which signs its task before the cluster exists. The meters know their versions, but bundles are not signed, so one stolen meter could void each task.

**Test.** `TestTaskSignedBeforeALossIsRefused`, `TestLossOfBothMajoritiesNeedsANewTask` and `TestRebuiltClusterNeedsANewTask`.

**Cost.** A policy has 8 more bytes. An unpublished task from before a loss must be signed again. The rule trusts the two clocks: if the authority's is behind, new tasks are
refused for that long, and if it is ahead, a task that was signed within that time before the loss passes, unless the operator has noted it.

**What remains.** If no server has noticed the loss and the operator's directory lacks the note, servers and operator have exactly the state of a first deployment, which must accept
the file. `TestKnownIssueForgottenTaskFileReusesItsVersions` shows that.

**Later.** [Versions from the clock](../clock-numbering-on-servers.md) removed the known issue and its test.
