# A missing shard blocked the TypeScript client for good

**Finder.** An independent model that tested the clients. The client had a pending upload on the second of two shards, and the cluster was rebuilt with one.
Every later run failed with "shard index is 1". One false announcement had the same effect.

**Cause.** The client checked the saved index against the directory, and an error leaves the upload pending.

**Fix.** Like the Go meter, it asks the shard that it now belongs to, whose answer ends the upload. This costs nothing.

**Test.** "an upload whose shard is no longer in the directory ends at another shard".
