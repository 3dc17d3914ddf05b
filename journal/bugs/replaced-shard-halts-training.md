# Replacing a shard halted training

**Finder.** An independent model that tested the core. After the documented `add-shard --replace` on new addresses, the next two rounds had no
check-in, and training halted.

**Cause.** A meter read the directory only from its shard, and left it after ten minutes of failures. Two check-in windows take eight.

**Fix.** Every two minutes of an outage, the meter asks the coordinator whether it still lists the shard, and leaves only if it does not. A shorter
limit for all outages was rejected, because meters that have checked in would drop out of a round that a returning shard can complete. The fix costs
the coordinator one request from each meter of an unavailable shard every two minutes.

**Test.** `TestRunningMeterFollowsAReplacedShardWithinOneCheckInWindow`.
