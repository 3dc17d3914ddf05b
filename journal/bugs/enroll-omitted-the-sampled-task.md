# `authority enroll` did not say that a sampled task excludes the new meters

**Found by** a model that reviewed sampling.

**How it showed.** The command named only the task from which the meters serve on committees, which implies that they upload at once. Under a sampled task they never did.

**Cause.** Its only warning used `Task.CheckEnrollment`, which accepts such a meter. `Policy.IsInSample` excludes it, because it could have chosen its keys for the seed.

**Fix.** Under a sampled task, the command says that the meters take part once the next task is published. It costs nothing.

**Test.** `TestEnrollSaysThatASampledTaskExcludesNewMeters`.
