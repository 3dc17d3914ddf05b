# A bootstrapped shard got no wait in a later task

**Finder.** An independent model that tested [the wait for such a shard](bootstrapped-shard-skipped-wait.md). The coordinator's disks were from before task 2, which was published again after that wait.
Round 2.1 was published without its receipted updates.

**Cause.** The only window began with the first directive, and a shard ignores the receipts of later tasks.

**Fix.** The leader starts another window with each task that it sends to such a shard.

**Test.** `TestBootstrappedShardGetsAWindowInEachTask`.

**Cost.** The first round of each task waits, for as long as that leader remains.
