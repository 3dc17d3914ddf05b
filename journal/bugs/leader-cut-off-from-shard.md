# Rounds stopped while the coordinator's leader could not reach a shard

**Finder.** An independent model that checked histories under faults. With packets dropped from the coordinator's leader to all replicas of a shard,
no round opened, and `status` blamed the healthy shard.

**Cause.** The leader relayed its requests only through the other members of the same shard.

**Fix.** It also relays through its own followers, which look the member up in their replicated state. The first poll on such a path takes 0.75 s in
groups of three. The path that worked last comes right after the direct one, so the retry of the direct path every 5 s does not make the replica look
silent. A transfer of the leadership was not chosen: the leader would have to learn first that a follower reaches the shard, and no single replica may
reach all shards.

**Test.** `TestRoundCompletesWhileTheLeaderCannotReachTheShard`.
