# A new leader could not abandon a round while no shard answered

**Finder.** The manual stated it as a limit, and an independent model that listed the known bugs counted it as one. With the shard down and the coordinator's
leader killed, `operator abandon` timed out.

**Cause.** A coordinator that has returned with old disks may have forgotten that it published the open round. Only a shard can show that, so every new leader waited for one.

**Fix.** The shards are checked before a round opens, and a later loss needs a majority of the coordinator's processes to restart. Each process reports the first
round that can have opened since it caught up. If a majority has run since before the open round, `operator abandon` needs no shard. Otherwise it must still
wait, because a restart and a return with old disks look the same, and "abandoned" could be false. A round's timeout still waits for a shard.

**Rejected.** Comparing uptimes with the round's age would rest on clocks. Queueing the command would exit 0 for a round that may turn out to be published.

**Cost.** One barrier when a process starts, and one field of its status.

**Tests.** `TestNewLeaderAbandonsWithoutAShardUnlessAMajorityHasRestarted` and `TestAbandonWithoutAShardNeedsAMajorityThatHasNotRestarted`.
