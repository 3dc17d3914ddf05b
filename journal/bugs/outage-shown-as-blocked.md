# An outage between rounds was shown as blocked

**Finder.** An independent model that tested the operator's tools. With a shard that had no majority, `status` said `blocked` once the round was
overdue.

**Cause.** Only the state `running` was turned into `outage`.

**Fix.** `blocked` is too. It costs nothing.

**Test.** The case "shard is down when due" of `TestStateSaysWhetherTrainingNeedsAttention`.
