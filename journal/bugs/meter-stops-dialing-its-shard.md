# A meter stops dialing its shard after a long outage

**Finder.** A model that checked whether [meters that lose all known machines](replacement-while-meters-sleep.md) are a limit or a bug.
They are a limit: a meter accepts no connection and dials only listed addresses, so nothing can tell it a new one. The check showed that fewer losses can suffice.

**How it showed.** A meter's `--server` address and the coordinator that it knew were gone, and its shard was down for an hour. Twelve hours after the shard's return, the meter still had the old bundle. A restart fetched the new one.

**Cause.** After ten minutes without an answer, the meter replaces its shard's addresses with those of `--server` and the coordinator. Only their answer leads it back.

**Fix.** The meter alternates between the two lists after each ten minutes without an answer. One combined list also passed the test, but the fallback is the way out of a false or
outdated directory, and more silent addresses would delay that.

**Test.** `TestMeterDialsItsShardAgainAfterALongOutage` lets either the shard or the coordinator return.

**Cost.** If only the addresses of one list return, the meter needs up to ten minutes to dial them.
